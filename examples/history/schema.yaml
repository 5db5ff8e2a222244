# The schema of the examples in docs/import.md, docs/repair.md and docs/backup.md.
fields: {card: string, amount: int}
entities:
  card:
    key: card
    objects:
      spend: {counter: {sum: amount}, keep: 30d, bucket: 1d}
