# Suspected bugs of the clients that did not reproduce

## `test_a_range_with_an_uncommitted_entry_is_refused` fails now and then

It passed 13 of 13 runs after the test that precedes it, at a load average of 150 to 240 on 32 cores. It also passed with 3 s between the
crashes and the append. The cause is unknown, and the test is unchanged. One lead: the append's single timeout has to cover four commands that
time out, a restart of two nodes, and the view timeouts that grew meanwhile. With 20 s for it and a pause of 12 s, the append failed.

## Lists that drop entries or end early

Three streams grew to 3,000 entries each on seven nodes. Meanwhile one node was killed and another paused, 17 times. After each of 10 rounds of
appends, `list`, `list --since`, `list --node`, `export` and the gateway's list had every sequence number once. Faulty nodes and archives were not tried.
