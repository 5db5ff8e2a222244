# Every kind of field, key and object, kept for as long as a schema allows.
fields:
  user: string
  shop: string
  amount: int
  score: float
  risky: bool
  price: decimal(2) # second release
  prefix: {derive: "left(shop, 3)"} # fifth release
entities:
  user:
    key: user
    seen: {keep: 7320d}
    objects:
      events:  {counter: {}, keep: 7320d, bucket: 1m}
      spend:   {counter: {sum: amount}, keep: 7320d, bucket: 1d}
      lowest:  {counter: {min: score}, keep: 7320d, bucket: 1d}
      largest: {counter: {max: amount}, where: {risky: true}, keep: 7320d, bucket: 1d}
      shops:   {distinct: {of: shop, first_seen: true}, keep: 7320d, bucket: 1h}
      recent:  {sequence: {fields: [id, shop, amount, score, risky], limit: 300}, keep: 7320d}
      paid:    {counter: {sum: price}, keep: 7320d, bucket: 1h} # second release
      average: {counter: {mean: amount}, keep: 7320d, bucket: 1d} # second release
      spread:  {counter: {stddev: score}, keep: 7320d, bucket: 1d} # second release
      listed:  {distinct: {of: shop, list: 5}, keep: 7320d, bucket: 1d} # second release
      on_disk: {counter: {sum: score}, keep: 7320d, bucket: 1d, store: disk} # fifth release
      prefixes: {distinct: {of: prefix}, keep: 7320d, bucket: 1d} # fifth release
  visit:
    key: [user, shop]
    objects:
      events: {counter: {}, where: {amount: {lt: 10}}, keep: 7320d, bucket: 1d}
checks: {visit: {events: {ask: user.events, window: 1h}}} # second release
