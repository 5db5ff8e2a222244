# The schema of the clients' tests.
fields: {card: string, payee: string, shop: string, price: decimal(2), amount: int, score: float, trusted: bool, listing: string, paid_at: time, skus: list, cents: {derive: "price % 1"}}
entities:
  card:
    key: card
    seen: {keep: 1d}
    objects:
      tries:  {counter: {}, keep: 1h, bucket: 1s}
      spend:  {counter: {sum: price}, keep: 1h, bucket: 1s}
      total:  {counter: {sum: amount}, keep: 1h, bucket: 1s}
      scores: {counter: {sum: score}, keep: 1h, bucket: 1s}
      rows:   {sequence: {fields: [amount, score, trusted, shop], limit: 1000}, keep: 1h}
      ledger: {sequence: {fields: [price, amount, score, trusted, shop], limit: 200}, keep: 1h}
      shops:  {distinct: {of: shop, max_members: 1}, keep: 1h, bucket: 1s}
      latest: {sequence: {fields: [price, shop], limit: 5}, keep: 1h}
      daily:  {counter: {}, keep: 2d, bucket: 15m}
      payees: {distinct: {of: payee, list: 5}, keep: 1h, bucket: 1s}
      skus:   {distinct: {of: skus}, keep: 1h, bucket: 1m}
      net:    {counter: {sum: amount, at: paid_at}, keep: 3h, bucket: 1m}
      places: {counter: {sum: price, by: shop}, keep: 1h, bucket: 1m}
      listed: {table: {fields: [shop], delete: {listing: remove}}, where: {listing: [add, remove]}}
checks:
  cart:
    skus: {ask: card.skus, window: 1h}
  refund:
    lately:  {ask: card.net, window: 1h}
    earlier: {ask: card.net, window: 3h}
    paid_at: {expr: "event.paid_at"}
  places:
    places: {ask: card.places, window: 1h}
  blocklist:
    listed:  {ask: card.listed}
    decline: {expr: "listed.time != null"}
  ring:
    cents:        {expr: "event.cents"}
    today:        {ask: card.daily, since: day, zone: Asia/Kolkata}
    payees:       {ask: card.payees, window: 1h, last: 5}
    payees_spend: {ask: card.spend, window: 1h, key: payee, over: payees, reduce: sum}
  pay:
    tries:       {ask: card.tries, window: 1h}
    spend:       {ask: card.spend, window: 1h}
    total:       {ask: card.total, window: 1h}
    scores:      {ask: card.scores, window: 1h}
    shops:       {ask: card.shops, window: 1h}
    latest:      {ask: card.latest, last: 2}
    first:       {ask: card, seen: first}
    payee_tries: {ask: card.tries, key: payee, window: 1h}
  rows:
    rows: {ask: card.rows, last: 1000}
  prüfung:
    tries: {ask: card.tries, window: 1h}
  score:
    median:  {ask: card.latest, reduce: quantile, of: price, q: 0.5, before_event: true}
    by_shop: {ask: card.latest, reduce: sum, of: price, by: shop}
    high:    {expr: "event.price > 2 * median"}
    shops:   {ask: card.shops, window: 1h, shadow: true}
    huge:    {expr: "event.price * 999999999999999999 * 1000", shadow: true}
    reason:  {expr: "high ? '2027-01-05T10:00:00Z' : null"}
