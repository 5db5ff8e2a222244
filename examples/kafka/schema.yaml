# A stolen card is tried at one merchant after another, until one accepts it.
fields:
  outcome: string # approved or declined
  amount: decimal(2)
  card_id: string
  merchant_id: string

require: [outcome, card_id, merchant_id]

entities:
  card:
    key: card_id
    objects:
      declined_at: {distinct: {of: merchant_id}, where: {outcome: declined}, keep: 1h, bucket: 1m}
      tried:       {counter: {sum: amount}, keep: 1h, bucket: 1m}
