# Expected failures and the stages of CI

**Problem.** Seven implementations marked expected failures, and most passed on a panic in the setup, so a redesign could disable a test unnoticed.
`.ci/run` took 27 minutes, because its stages and test executables ran one after another, and it built six earlier releases.

## Expected failures

| Option | Result |
|---|---|
| A wrapper that catches panics and classifies them | Rejected. That was the defect: one wrapper recognized its failure by a substring of the message |
| A function in `testkit` | Rejected. `testkit` depends on `consensus` and `client`, so their unit tests would link two copies of their own crate |
| A function that takes the verdict, in a crate without dependencies | Chosen. Nothing is caught. Every converted Rust test still failed as expected |
| pytest's marker with `strict` | Rejected. A setup's failed assertion still counts as the expected one. ruff now bans the marker |

## Stages

The Rust tests take about 100 minutes of CPU time with their build. The simulations need processors, and the process tests mostly wait, so nextest runs both at once,
with the simulations at a low priority. Its process per test disables the tests' semaphore, which a test group replaces.
Stored clusters replace five of the six builds. The latency tests run last and alone.

On 32 cores, a new clone took 10 minutes up to the latency tests, which take 30 s, and `.ci/consensus` took 3.3 minutes with a partial rebuild (one run each).

**What the strict form found.** One known issue passed unexpectedly, because its only seed had stopped showing it. It now takes six seeds, of which one fails.
