# Pushed inbox pages

**Problem.** Each page of a follower cost three requests in two round trips: the page, and then two counts. [The figures](envelope-load.md) show their cost.

**Decision.** A follower that has caught up opens a *subscription* on `max_faulty + 1` nodes: one `SelectEntries` request that the node repeats. The *origin* sends pages, and
the *witnesses* send only positions. The client delivers up to the lowest end that all have reached. At any failure it continues with requests.

## Why no entry is omitted

The nodes are those that would confirm a page, so one is honest. The subscription ends when the client learns of another epoch, before it delivers a page of that epoch.

- The origin's pages are verified like requested ones: each entry is proved, names the recipient, and is in the page's range.
- An honest origin omits nothing below its end. An honest witness lists every position below its end, and each of those must be among the origin's.
- A receipt is delivered only below every node's end.

A property test runs the merge with arbitrary updates from two faulty nodes of three. A faulty node can end the subscription, or delay an entry by 250 ms before it ends. The next one
starts after 1 s, doubling to 60 s. An entry of an honest witness starts that timer too, so an origin cannot hold the follower on an old prefix.

A model that did not write the change has reviewed and approved it. It asked what many followers of one key cost, whose connections share a limit with that key's appends. So a client
has at most two subscriptions, and further followers send requests. With 100 nodes, a subscription has 34 connections, as a follower's requests do.
