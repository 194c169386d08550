# A faulty node kept followers arbitrarily far behind

**Found by:** an independent model tester of the clients.

**How it showed:** A node answered each long poll under the oldest certificate that sufficed. Followers had 71 of 300 acknowledged entries after 15 s, and reported nothing.

**Cause:** A page counts as short only against the certificate that its node chose, and a follower asked no other node while pages arrived.

**Fix:** While long polls are answered, the client fetches the newest certificates of `max_faulty` other nodes once a second, in the background. The next page must extend them.

**Rejected:** A quorum per page would add a round trip to each, and stop followers in an outage.

**Cost:** `max_faulty` small requests per second and following client. A faulty node can still delay each entry until the check after its next answer: 2 to 3 s, by reading the code.

**Test:** `a_node_with_old_certificates_does_not_hold_a_follower_back`.
