# A subscription to an inbox skipped a payment, stalled, or took 1 GiB

**Found by** independent tests of the clients and of an upgrade. No release had subscriptions, but 0.8.0 has the stall too.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| Witnesses of 0.8.0, and one faulty origin | The follower skipped a payment. Without a fault, some arrived 1.5 s late | Such a node ignores `requests_positions`. Its ordinary page has an end and no `positions`, which counted as a confirmation | A witness's response with a `prefix` ends the subscription |
| The site of the three subscribed nodes loses its links to the other six | No payment arrived in 60 s | Empty pages restarted the only timer. Without a subscription, the lag check asked `max_faulty` neighbors, which are the same site | Only an entry restarts the timer. The requests that follow [confirm the epoch](../current-epoch.md), which needs a quorum or a recent certificate |
| A witness sends 24 million positions | The follower grew from 29 MiB to 1,013 MiB | Its frames had the limit of a page, and each position was queued before the queue's limit applied | Its frames have the limit of 8,192 positions. The follower stays at 37 MiB |

**Cost.** An inbox that is idle for 2 s returns to requests. During a rolling upgrade, so does one with a witness of 0.8.0.

**Tests.** `a_witness_that_sends_an_ordinary_page_confirms_no_omission`, `a_follower_leaves_a_site_that_is_cut_off` and `an_oversized_list_of_positions_ends_the_subscription`.
