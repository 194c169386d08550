# What the fixes of 0.4.0 cost together

[performance.md](../docs/performance.md#the-main-job) has three alternating runs of b9387b5 and 0.3.0 on an idle machine. The fixes were not measured one by one.

- The median rose by 1.5 ms at the peak and at the average rate, and by 4.9 ms with two nodes down. That fits a second synchronous write per
  vote, which a commit in two rounds pays twice.
- The p99 at the peak is unchanged.
- Each series took 13 s longer. In the row with 4,000 connections, the machine was still mostly idle when 0.3.0 was at full load. Opening a
  stream now asks a quorum for its head, which is the likely cause, but the opening was not timed by itself.
