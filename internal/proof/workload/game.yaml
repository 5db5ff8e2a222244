# Cheating and gold farming in a game: short integer keys, long windows, long sequences, little skew.
fields:
  player: int
  opponent: int
  arena: int
  action: string
  gold: int
  rating: float
  ranked: bool

entities:
  player:
    key: player
    objects:
      matches:   {counter: {}, where: {action: [win, loss]}, keep: 90d, bucket: 1h}
      gold:      {counter: {sum: gold}, where: {action: trade}, keep: 365d, bucket: 1d}
      opponents: {distinct: {of: opponent}, where: {ranked: true}, keep: 30d, bucket: 1h}
      moves:     {sequence: {fields: [action, opponent, gold, rating, ranked], limit: 100}, keep: 90d}
  arena:
    key: arena
    objects:
      players: {distinct: {of: player}, keep: 7d, bucket: 10m}
      wins:    {counter: {}, where: {action: win}, keep: 7d, bucket: 1m}
