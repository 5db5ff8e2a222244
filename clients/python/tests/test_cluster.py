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
