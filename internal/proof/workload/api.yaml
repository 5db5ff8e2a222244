# Rate limits and abuse rules in front of a public API: long keys, short windows, steep skew.
fields:
  token: string
  address: string
  route: string
  status: int
  bytes: int
  cached: bool
  seconds: float

entities:
  token:
    key: token
    objects:
      requests:  {counter: {}, keep: 1m, bucket: 100ms}
      bytes_out: {counter: {sum: bytes}, where: {cached: false}, keep: 1h, bucket: 10s}
      errors:    {counter: {}, where: {status: [401, 429, 500]}, keep: 10m, bucket: 1s}
      addresses: {distinct: {of: address}, keep: 1h, bucket: 10s}
  address:
    key: address
    objects:
      requests: {counter: {}, keep: 10m, bucket: 1s}
      routes:   {distinct: {of: route}, keep: 5m, bucket: 5s}
      recent:   {sequence: {fields: [route, status, cached, seconds], limit: 10}, keep: 1h}
