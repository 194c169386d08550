# Splitting the replica

## Problem

`Replica` had 160 methods in 16 files, and each could reach every field. A handler could enter a view or an epoch
halfway through, so its caller had to check afterward whether its own state still existed. No part had a test of its
own, because no part could be built alone.

## Options

| Option | Result |
|---|---|
| One event queue: the core runs to completion, and the others consume its events afterward | Not built. The witness would see a statement after the commit that it precedes today, so traces would differ, and the extraction could not be checked |
| Pass each component a read-only reference to the core | Rejected on paper. It keeps every dependency, only without writes |
| Components return typed results, and read only `Chain` and `Pool` | Chosen. The highest certificate moved into `Chain`, after which the other components needed nothing else of the core but a few flags |

Two small components were not planned. The repetition of votes and leader change messages, and the delay before the last
certificate is logged, were the only reasons for the core to read a clock.

## Check

`RUST_LOG=nuvale_simulator=trace run_seeds --nodes N --first-seed S` prints every input and output of every host with its
time. Its hash was equal before and after the split (`646206d`) for 1,000 seeds at 4 nodes, 300 at 7, 20 at 13 and 2 at 31.
The first attempt showed every seed as different, also between two runs of one binary: a commit prints a hash map. The
comparison omits that field, which the checkpoint beside it determines.
