"""The fraud check of a service that has 10 ms for it. docs/checkout.md explains each rule, and how to run this."""

import logging
from concurrent.futures import Executor, ThreadPoolExecutor
from datetime import UTC, datetime
from uuid import uuid4

import lately

MAX_ATTEMPTS = 10  # of one card in a minute
SMALL_AMOUNT = 2000  # in cents: what the shop will risk on a payment that it can't judge


def judge(client: lately.Client, later: Executor, order: str, card: str, cents: int, timeout: float = 0.009) -> str:
    event = {"id": order, "time": datetime.now(UTC), "card_id": card, "amount": cents}
    fallback = "approve" if cents <= SMALL_AMOUNT else "challenge"
    try:
        checked = client.check("checkout", event, save="after", timeout=timeout, request_id=order)
    except lately.Error as error:
        if error.retryable or error.code == "hot_key":
            later.submit(save, client, event)
            return "decline" if error.code == "hot_key" else fallback
        logging.error("payment %s: %s", order, error)  # a shopper may be able to cause this at will
        return "challenge"
    if checked.result and checked.result.status == "unknown":
        later.submit(save, client, event)
    attempts = checked.number("attempts_1m")
    if attempts is None:
        return "challenge"
    if attempts > MAX_ATTEMPTS:
        return "decline"
    return "approve" if checked.trusted else fallback


def save(client: lately.Client, event: lately.Event) -> None:
    """Sends an event again, outside the payment's path. It counts once, since its ID is the same."""
    try:
        try:
            client.record([event], timeout=30)
        except lately.Error as error:
            if error.code != "invalid":
                raise
            client.check("checkout", event, timeout=30)  # only a check accepts a string that is too long
    except lately.Error as error:
        logging.error("payment %s may be unsaved: %s", event["id"], error)


if __name__ == "__main__":
    with lately.Client(["127.0.0.1:7399"]) as gateway, ThreadPoolExecutor(4) as pool:
        gateway.check("checkout", {"card_id": "warm-up"}, save="no")  # the gateway connects at its first call
        bots_card = str(uuid4())
        print(*(judge(gateway, pool, str(uuid4()), bots_card, 45000) for _ in range(12)))
