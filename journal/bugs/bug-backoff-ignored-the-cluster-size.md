# Faulty leaders in a row reached the unbounded timeout

**Found by** the developers, from reading.

**Symptom.** The timeout doubled from the third failed view on, and then grew by 4 s per view, in a cluster of any size. By calculation, ten faulty leaders in a row of 31 nodes stopped commits for over 20 s,
and 33 of 100 for over 20 minutes. They only had to send timeouts.

**Cause.** Only `f + 1` failed views show that an honest leader has lacked time. The rule assumed `f = 2`.

**Fix.** The backoff gains three levels per `f + 1` failed views. Seven nodes keep their schedule, and faulty leaders alone raise a limit at most eightfold.

**Cost.** A large cluster adapts more slowly to a delay that [probes](../quorum-response-time.md) do not show: with 100 nodes, the first doubling comes as before, and each further one after 11 views.

**Tests.** `f_stalling_leaders_in_a_row_each_get_at_most_four_view_timeouts_on_average`, and `faulty_leaders_alone_raise_a_limit_at_most_eightfold_in_a_cluster_of_any_size`.
