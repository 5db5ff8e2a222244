# The Feast example trained on any one of a moment's rows, or on null

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** 300 cards made three payments each in one millisecond. For that moment, Feast's history gave 3 for two cards, and 1 or 2 for the rest.
With the payments a millisecond apart, 299 cards got null.

**Cause.** The example numbered its rows in a `created_timestamp_column`, and trusted Feast to take the newest among those of one key and time. Feast's file store sorts by that column, and then by the event's time, with a sort that isn't stable.
The earlier test had one card with 40 rows, and passed by luck.

**Fix.** The example writes one row for each key and time: the last event's, or else the null row that ends the previous millisecond. The column of row numbers is gone.

**Cost.** `feast apply` now holds the whole replay in memory, where it went batch by batch. Feast's file store does so too when it reads the history.

**Test.** `TestFeastServesWhatItWasTrainedOn` in `clients`, with 300 cards of each kind.
