# A named check for tallowmere.yaml. Append it to that file.
checks:
  checkout:
    attempts_1m:       {ask: card.attempts, window: 1m}
    attempts_1h:       {ask: card.attempts, window: 1h}
    spend_6h:          {ask: card.spend, window: 6h}
    declines_24h:      {ask: card.declines, window: 24h}
    merchants_24h:     {ask: card.merchants, window: 24h}
    failed_logins_30m: {ask: device.failed_logins, window: 30m}
    activity_1m:       {ask: device.activity, window: 1m}
    device_cards_1h:   {ask: device.cards, window: 1h}
    known_device:      {ask: device.accounts, window: 24h, member: account_id}
    actions:           {ask: account.actions, last: 50}
    merchant_declines: {ask: merchant.declines, window: 10m}
    merchant_cards:    {ask: merchant.cards, window: 15m}
