# Suspected bugs of the clients that did not reproduce

## `test_a_range_with_an_uncommitted_entry_is_refused` fails now and then

It passed 13 of 13 runs after the test that precedes it, at a load average of 150 to 240 on 32 cores. It also passed with 3 s between the
crashes and the append. The cause is unknown, and the test is unchanged. One lead: the append's single timeout has to cover four commands that
time out, a restart of two nodes, and the view timeouts that grew meanwhile. With 20 s for it and a pause of 12 s, the append failed.

It passed 52 more runs at a load average of 200 to 300, so the cause is still not shown. Reading found two races, and the test now has neither:

| Race | Change |
|---|---|
| The leader changes between `status` and the stop of its two successors. If the new leader is one of those, nothing is proposed | The view is pinned until the entry is proposed. The append that pins it also follows the previous test's load |
| A command's timeout of 2 s precedes the first answer, so its error lacks the reason | The command is repeated until it states the reason. Each attempt must exit 3 without output |

## Lists that drop entries or end early

Three streams grew to 3,000 entries each on seven nodes. Meanwhile one node was killed and another paused, 17 times. After each of 10 rounds of
appends, `list`, `list --since`, `list --node`, `export` and the gateway's list had every sequence number once. Faulty nodes and archives were not tried.

## A repeat on a slow S3 archive prints nothing for 100 s

`append --first-sequence 0` repeated 4,000 archived entries of 1 kB, with a simulated delay of 0.1, 0.5, 1 and 2 s per S3 request. It printed every receipt within 7, 12, 37 and 41 s.
The script that suggested the bug discards the output of a command that it ends after 100 s, so it may have hidden earlier receipts.

## More than 64 failing bulk requests evict each other's prefixes forever

A gateway repeated 80 committed requests of 600 kB concurrently, on a simulated link of 20 Mbit/s. Up to 70 had a prefix at once, and all returned their original positions
within six rounds. The limit of 64 is documented, and an evicted request starts at its first entry again.
