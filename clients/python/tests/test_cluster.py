"""Calls to a real cluster with TLS, whose schema is clients/schema.yaml."""

import os
import pickle
import ssl
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import uuid4

import numpy
import pandas
import pytest

import lately

Connect = Callable[..., lately.Client]


def payment(card: str, **fields: Any) -> dict[str, Any]:
    return {"id": str(uuid4()), "time": datetime.now(UTC).replace(microsecond=0), "card": card} | fields


def test_a_check_gives_typed_values(as_role: Connect) -> None:
    client, event = as_role("write"), payment(str(uuid4()), price=Decimal("90071992547409.93"), shop='Café "😀"')
    checked = client.check("pay", event)
    assert checked.result == lately.Result(event["id"], "saved")
    assert checked.number("tries") == 1
    assert checked.number("spend") == event["price"]
    assert checked.time("first") == event["time"]
    assert checked.items("latest") == [{name: event[name] for name in ("time", "price", "shop")}]
    assert checked["payee_tries"] is None
    assert (checked.incomplete, checked.errors, checked.schema_version) == ({}, {}, 1)
    assert abs(checked.at - event["time"]) < timedelta(minutes=1)
    with pytest.raises(KeyError):
        checked["trys"]
    with pytest.raises(TypeError):
        checked.number("first")

    assert client.check("pay", event).result == lately.Result(event["id"], "duplicate")
    assert "max_members" in client.check("pay", payment(event["card"], shop="another")).incomplete["shops"]
    looked = as_role("read").check("prüfung", {"card": event["card"]}, save="no")
    assert (looked["tries"], looked.result) == (2, None)


def test_a_check_gives_conditions_and_reductions(as_role: Connect) -> None:
    client, event = as_role("write"), payment(str(uuid4()), price=Decimal("0.21"), shop="s")
    earlier = payment(event["card"], time=event["time"] - timedelta(seconds=1), price=Decimal("0.1"), shop="s")
    assert client.check("score", earlier).boolean("high") is None
    checked = client.check("score", event)
    assert checked.boolean("high") is True
    assert checked.string("reason") == checked["reason"] == "2027-01-05T10:00:00Z"  # it only looks like a time
    assert checked.trusted and not checked.incomplete and "shops" not in checked.values and checked.shadow is not None
    assert checked.shadow["shops"] == 1 and not checked.shadow.trusted and list(checked.shadow.doubts) == ["huge"]
    assert checked.number("median") == Decimal("0.1")
    assert checked.items("by_shop") == [{"time": event["time"], "shop": "s", "sum": Decimal("0.31")}]
    with pytest.raises(TypeError):
        checked.number("high")


def test_a_check_gives_derived_fields_periods_and_a_second_hop(as_role: Connect) -> None:
    client, payee = as_role("write"), payment(str(uuid4()), price=Decimal("7.25"))
    client.record([payee])
    event = payment(str(uuid4()), payee=payee["card"], price=Decimal("1.99"))
    checked = client.check("ring", event)
    assert [checked[name] for name in ("cents", "today", "payees_spend")] == [Decimal("0.99"), 1, Decimal("7.25")]


def test_a_counter_gives_a_total_for_each_group(as_role: Connect) -> None:
    client, card = as_role("write"), str(uuid4())
    client.record([payment(card, shop="a", price=Decimal("1.25")), payment(card, shop="b", price=Decimal("2"))])
    checked = client.check("places", payment(card, shop="a", price=Decimal("1.25")))
    assert [(item["shop"], item["sum"]) for item in checked.items("places") or []] == [("a", Decimal("2.5")), ("b", 2)]


def test_a_refund_counts_at_its_payments_time(as_role: Connect) -> None:
    paid_at = datetime.now(UTC).replace(microsecond=0) - timedelta(hours=2)
    checked = as_role("write").check("refund", payment(str(uuid4()), amount=-7, paid_at=paid_at))
    assert (checked["lately"], checked["earlier"], checked.time("paid_at")) == (0, -7, paid_at)


def test_a_set_takes_each_element_of_a_list(as_role: Connect) -> None:
    assert as_role("write").check("cart", payment(str(uuid4()), skus=["a", 7, "a"]))["skus"] == 2


def test_events_set_and_delete_a_tables_row(as_role: Connect) -> None:
    client, card = as_role("write"), str(uuid4())
    checked = client.check("blocklist", payment(card, listing="add", shop="s1"))
    assert [item["shop"] for item in checked.items("listed") or []] == ["s1"] and checked["decline"] is True
    checked = client.check("blocklist", payment(card, listing="remove"))
    assert (checked.items("listed"), checked["decline"], checked.trusted) == ([], False, True)


def test_a_batch_says_which_results_to_trust(as_role: Connect) -> None:
    cards = [str(uuid4()) for _ in range(3)]
    as_role("write").record([payment(cards[0], shop="a"), payment(cards[2], shop="a"), payment(cards[2], shop="b")])
    results = as_role("read").check_batch("pay", ({"card": card} for card in cards))
    assert [(checked["tries"], checked.trusted) for checked in results] == [(1, True), (0, True), (2, False)]
    assert list(results[2].doubts) == ["shops"]
    cause = results[2].causes["shops"]
    assert (cause.code, cause.source, cause.until) == ("max_members", "card.shops", None) and cause.from_
    with pytest.raises(lately.Error, match="too_large"):
        as_role("read").check_batch("pay", [{"card": "c"}] * 1001)


def test_plain_questions_are_answered_under_their_names(as_role: Connect) -> None:
    client, card = as_role("write"), str(uuid4())
    client.record([payment(card, shop="a", amount=2**62)])
    event = payment(card, shop="b", amount=2**62, price=Decimal("2.50"))
    questions = {
        "before": lately.Question("card", card, "tries", window=timedelta(hours=1), exclude_event=True),
        "spend": lately.Question("card", [card], "spend", since=event["time"]),
        "latest": lately.Question("card", card, "latest", last=1),
        "seen": lately.Question("card", card, seen="last"),
        "shops": lately.Question("card", card, "shops", window="1h"),
        "total": lately.Question("card", card, "total", window="1h"),
    }
    answers = client.ask(questions, event, partial=True)
    assert (answers["before"], answers["spend"], answers["seen"]) == (1, Decimal("2.5"), event["time"])
    assert answers["latest"] == [{name: event[name] for name in ("time", "price", "shop")}]
    assert answers.explain["spend"].from_ == event["time"]
    assert answers.errors["total"].code == "overflow" and "max_members" in answers.incomplete["shops"]
    assert not answers.trusted and {"shops", "total"} <= set(answers.doubts)
    assert [answers.causes[name].code for name in ("shops", "total")] == ["max_members", "unanswered"]
    assert client.ask({"spend": questions["spend"]}).trusted
    with pytest.raises(lately.Error, match="member: is empty"):
        client.ask({"known": lately.Question("card", card, "shops", window="1h", member=event.get("no such", None))})


def test_a_field_has_one_type_whatever_its_value(as_role: Connect) -> None:
    checked = as_role("write").check("pay", payment(str(uuid4()), price=Decimal("100.00"), score=1e20, amount=100))
    numbers = [checked["spend"], checked["scores"], checked["total"], (checked.items("latest") or [])[0]["price"]]
    assert [(type(n), n) for n in numbers] == [(Decimal, 100), (Decimal, 10**20), (int, 100), (Decimal, 100)]


@pytest.mark.parametrize("as_rows", ["iloc", "records"])
def test_a_data_frames_rows_are_saved_with_gaps_absent(as_role: Connect, as_rows: str) -> None:
    client, card, now = as_role("write"), str(uuid4()), pandas.Timestamp.now("UTC").floor("s")
    frame = pandas.DataFrame(
        {
            "id": ["e1", "e2"],
            "time": [now, now],
            "card": card,
            "amount": pandas.array([2**53 + 1, None], dtype="Int64"),
            "score": numpy.array([0.5, numpy.nan], dtype=numpy.float32),
            "trusted": [True, False],
            "shop": ["a", pandas.NaT],
        }
    )
    client.record([frame.iloc[0], frame.iloc[1]] if as_rows == "iloc" else frame.to_dict("records"))
    client.record([payment(card, time=now, score=numpy.float32(19.99), shop=numpy.datetime64("NaT"))])
    assert client.check("rows", {"card": card}, save="no")["rows"] == [
        {"time": now, "score": Decimal("19.99")},
        {"time": now, "trusted": False},
        {"time": now, "amount": 2**53 + 1, "score": Decimal("0.5"), "trusted": True, "shop": "a"},
    ]
    with pytest.raises(TypeError, match="to_dict"):
        client.record(frame)


@pytest.mark.parametrize("value", [numpy.float32(20_000_001), numpy.inf, b"c1", numpy.datetime64(0, "s"), object()])
def test_a_value_that_cant_be_sent_names_its_field(as_role: Connect, value: object) -> None:
    with pytest.raises((TypeError, ValueError), match="field 'payee'"):
        as_role("write").record([payment("c1", payee=value)])


def test_large_requests_and_replies(as_role: Connect) -> None:
    client, card, shop = as_role("write"), str(uuid4()), "s" * 1000
    client.record(payment(card, shop=shop) for _ in range(300))
    assert [row["shop"] for row in client.check("rows", {"card": card}, save="no").items("rows") or []] == [shop] * 300
    with pytest.raises(lately.Error, match="too_large"):
        client.record([payment(card, shop="s" * (17 << 20))])


@pytest.mark.parametrize(("score", "shop"), [(0.25, "Zürich"), (1 / 3, 'a"\n'), (1e22, "a\0b")])
def test_a_long_list_has_the_items_of_a_short_one(as_role: Connect, score: float, shop: str) -> None:
    client, card, now = as_role("write"), str(uuid4()), datetime.now(UTC)
    events = []
    for i in range(100):
        fields = {"price": Decimal(i * 5 - 300) / 100, "amount": -(2**63) + i, "score": score * i, "trusted": i > 70}
        present = {name: value for n, (name, value) in enumerate(fields.items()) if (i + n) % 7}
        events.append(payment(card, time=now - timedelta(milliseconds=i), shop=shop * (i % 3), **present))
    client.record(events)

    def ask() -> lately.Answers:
        return client.ask({str(last): lately.Question("card", card, "ledger", last=last) for last in (64, 200)})

    short, long = ask().items("64") or [], ask().items("200") or []
    assert len(long) == 100 and repr(long[:64]) == repr(short)
    columns = ask().columns("200") or {}
    assert columns == {name: [item.get(name) for item in long] for name in ["time", *fields, "shop"]}
    assert ask().columns("64") == {name: column[:64] for name, column in columns.items()}
    assert type(ask().values) is dict and ask().values == {"64": short, "200": long}
    assert pickle.loads(pickle.dumps(ask()))["200"] == long
    batch = client.check_batch("rows", [{"card": card}] * 2)
    assert batch[0]["rows"] == batch[1]["rows"] == [{k: v for k, v in i.items() if k != "price"} for i in long]


def test_no_handshake_counts_against_a_timeout(connect: Connect) -> None:
    certs, addrs = Path(os.environ["LATELY_CERTS"]), os.environ["LATELY_SLOW_ADDR"].split(",")
    client = connect(addrs, token=(certs / "read.token").read_text(), ca=certs / "ca.crt", timeout=0.75)
    assert [client.check("pay", {"card": "unseen"}, save="no")["tries"] for _ in range(4)] == [0] * 4


def test_a_callers_context_gains_no_authorities(as_role: Connect) -> None:
    context = ssl.create_default_context(cafile=Path(os.environ["LATELY_CERTS"]) / "ca.crt")
    as_role("write", ca=None, tls=context).check("pay", payment(str(uuid4())))
    assert len(context.get_ca_certs()) == 1


def test_a_uuid_and_any_integer_are_sent_as_their_plain_forms(as_role: Connect) -> None:
    class Count:
        def __index__(self) -> int:
            return 7

    client, card, event_id = as_role("write"), uuid4(), uuid4()
    client.record([payment(str(card), id=str(event_id), amount=7)])
    checked = client.check("pay", payment("", id=event_id, amount=Count()) | {"card": card})
    assert (checked["total"], checked.result) == (7, lately.Result(str(event_id), "duplicate"))


def test_a_check_that_saves_afterwards_counts_its_event_once(as_role: Connect) -> None:
    client, event = as_role("write"), payment(str(uuid4()))
    checked = client.check("pay", event, save="after")
    assert (checked["tries"], checked.result) == (1, lately.Result(event["id"], "pending"))
    assert client.record([event])[0].ok
    reads: list[lately.Read] = ["primary", "primary_only", "any_fresh"]
    assert [client.check("pay", event, save="after", read=read)["tries"] for read in reads] == [1, 1, 1]
    with pytest.raises(lately.Error, match="too_late"):
        client.check("pay", payment(event["card"], time=datetime.now(UTC) - timedelta(hours=1)), save="after")


def test_a_value_that_fails_is_never_none(as_role: Connect) -> None:
    client, card = as_role("write"), str(uuid4())
    client.record(payment(card, amount=2**62) for _ in range(2))
    with pytest.raises(lately.Error, match="overflow") as failure:
        client.check("pay", payment(card))
    assert [result.status for result in failure.value.results] == ["saved"]
    checked = client.check("pay", {"card": card}, save="no", partial=True)
    assert checked["tries"] == 3
    with pytest.raises(lately.Error, match="overflow"):
        checked.number("total")


def test_one_bad_event_does_not_stop_the_others(as_role: Connect) -> None:
    client, card = as_role("write"), str(uuid4())
    late, naive = datetime.now(UTC) - timedelta(hours=1), datetime.now()
    with pytest.raises(lately.Error, match="too_late") as failure:
        client.record([payment(card, time=late), payment(card), payment(card, time=naive)])
    results = pickle.loads(pickle.dumps(failure.value)).results
    assert [(r.status, r.error and r.error.code, r.may_count) for r in results] == [
        ("rejected", "too_late", False),
        ("saved", None, False),
        ("rejected", "invalid", False),
    ]
    assert client.check("pay", {"card": card}, save="no")["tries"] == 1
    assert client.record([]) == []


@pytest.mark.parametrize(
    ("role", "options", "name", "code"),
    [
        ("write", {}, "no/such?check", "not_found"),
        ("read", {}, "pay", "forbidden"),
        ("write", {"token": "wrong"}, "pay", "unauthenticated"),
        ("write", {"ca": None, "tls": ssl.create_default_context()}, "pay", "unavailable"),
        ("write", {"ca": None}, "pay", "unavailable"),
    ],
)
def test_what_no_retry_can_mend(as_role: Connect, role: str, options: dict[str, Any], name: str, code: str) -> None:
    with pytest.raises(lately.Error) as failure:
        as_role(role, **options).check(name, payment("c1"))
    assert (failure.value.code, failure.value.retryable) == (code, False)


def test_ca_checks_the_name_that_all_nodes_share(connect: Connect) -> None:
    certs, addrs = Path(os.environ["LATELY_CERTS"]), [os.environ["LATELY_UNLISTED_ADDR"]]
    token, ca = (certs / "write.token").read_text(), certs / "ca.crt"
    assert connect(addrs, token=token, ca=ca, timeout=30).check("pay", payment(str(uuid4())))["tries"] == 1
    by_address: dict[str, Any] = {"tls": ssl.create_default_context(cafile=ca)}
    other_authority: dict[str, Any] = {"ca": os.environ["LATELY_OTHER_CA"]}
    for trust in by_address, other_authority:
        with pytest.raises(lately.Error, match="certificate verify failed"):
            connect(addrs, token=token, timeout=30, **trust).check("pay", payment("c1"))


def test_a_check_explains_its_values_if_asked(as_role: Connect) -> None:
    client, event = as_role("write"), payment(str(uuid4()))
    assert client.check("pay", event).explain == {}
    checked = client.check("pay", event, read="primary_only", explain=True)
    tries = checked.explain["tries"]
    assert (tries.from_, tries.until) == (checked.at.replace(microsecond=0) - timedelta(hours=1), None)
    assert tries.served.role == "primary" and tries.served.position > 0
    assert timedelta(0) < tries.took < timedelta(minutes=1)
    assert checked.explain.keys() == checked.values.keys() - {"payee_tries"}
