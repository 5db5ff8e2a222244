fields: {card_id: string, amount: int}
require: [card_id]
entities:
  card:
    key: card_id
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1s}
checks:
  checkout:
    attempts_1m: {ask: card.attempts, window: 1m}
