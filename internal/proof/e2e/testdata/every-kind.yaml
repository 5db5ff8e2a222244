# Every kind of field, key and object, kept for as long as a schema allows.
fields:
  user: string
  shop: string
  amount: int
  score: float
  risky: bool
  price: decimal(2) # second release
  prefix: {derive: "left(shop, 3)"} # fifth release
  account: string # seventh release
  change: string # seventh release
  tags: list # seventh release
  paid_at: time # seventh release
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
  account: # seventh release
    key: account # seventh release
    objects: # seventh release
      profile: {table: {fields: [score], delete: {change: close}}, where: {change: [open, close]}} # seventh release
      archived: {table: {fields: [score]}, store: disk} # seventh release
      tags: {distinct: {of: tags, max_members: 100}, where: {change: pay}, keep: 7320d, bucket: 1d} # seventh release
      by_shop: {counter: {sum: amount, by: shop}, where: {change: pay}, keep: 7320d, bucket: 10d} # seventh release
      net: {counter: {sum: amount, at: paid_at}, where: {change: pay}, keep: 7320d, bucket: 10d} # seventh release
checks: {visit: {events: {ask: user.events, window: 1h}}} # second release
