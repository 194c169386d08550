# What the fixes cost together

Each series has three runs that alternate with 0.3.0 on an idle machine. The fixes were not measured one by one.

## 0.5.0

[performance.md](../docs/reference/performance.md#the-main-job) has the series of 0fd5c59c. Against 0.3.0, its median is equal at the peak, 1.8 ms higher at the average rate,
and 7.2 ms higher with two nodes down. A series takes 3 s longer. One run of each version changed its leader at the peak, and the cause was not examined.

The earlier 12517d2 had a p50 / p99 of 14.3 / 23.7 ms at the peak, 5.3 / 8.4 at the average rate, 64 / 192 on 4,000 connections and 20.7 / 29.6 with two nodes down.

- Against 0.3.0, the median is 2.5 ms higher at the peak, 2.1 ms at the average rate, and 7.4 ms with two nodes down.
- That is 0.5 to 2.5 ms more than 0.4.0 added, in another series. The counter's synchronous mirror is the likely cause, but it was not measured alone.
- A series takes 2 s longer than that of 0.3.0, and no longer 13 s. That fits the shared quorum queries of concurrent opens.

## 0.4.0

b9387b5 had a p50 / p99 of 13.8 / 23.1 ms at the peak, 4.8 / 7.9 at the average rate, 61 / 208 on 4,000 connections and 18.5 / 26.0 with two nodes down.

- The median rose by 1.5 ms at the peak and at the average rate, and by 4.9 ms with two nodes down. That fits a second synchronous write per
  vote, which a commit in two rounds pays twice.
- The p99 at the peak is unchanged.
- Each series took 13 s longer. In the row with 4,000 connections, the machine was still mostly idle when 0.3.0 was at full load. Opening a
  stream now asks a quorum for its head, which is the likely cause, but the opening was not timed by itself.
