fields:
  card_id: string
  device_id: string
  amount: int # in cents

entities:
  card:
    key: card_id
    objects:
      attempts: {counter: {}, keep: 1h, bucket: 1s}
  device:
    key: device_id
    objects:
      small_cards: {distinct: {of: card_id}, where: {amount: {lte: 500}}, keep: 1h, bucket: 1m}

checks:
  checkout:
    attempts_10m:   {ask: card.attempts, window: 10m}
    small_cards_1h: {ask: device.small_cards, window: 1h} # for the new rule
