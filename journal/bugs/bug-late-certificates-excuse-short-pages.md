# A faulty node held lists and exports with short pages under late certificates

**Found by:** an independent model tester of the clients.

**How it showed:** A node sent two entries per page, the second under its newest certificate. `export` had 1,400 of 6,001 lines after 20 s. As a confirming node, it held `list` in the same way, and made a repeat exit 3.

**Cause:** An honest node ends a page after 32 certificates, so [the check for short pages](bug-short-pages-hold-reader.md) exempted any whose certificates spanned 4 s. The node chooses those.

**Fix:** The exemption needs 32 certificates, and a request that asked for them. A confirming node is also tried last if its page is shorter than the first node's and has certificates that are over 1 s later.
The first node was already compared in that way.

**Cost:** An honest confirming node that ends a page after 1 s of searching its archive is tried last for a minute.

**Test:** `late_certificates_do_not_justify_a_short_page`.
