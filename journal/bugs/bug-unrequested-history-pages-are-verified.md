# A node verified history pages that it had not requested

**Found by:** reading the code for work that a peer's message causes. Its effect was not measured.

**How it showed:** A peer could send any number of pages of up to 9 MiB, and the node hashed their batches and verified all their signatures.

**Cause:** That work ran on arrival, to spare the fetcher's thread. Only the fetcher knew the open requests.

**Fix:** The join service records the latest history requests per peer, and each allows that work once. Other pages reach the fetcher undecoded, which drops them unless it has requested them.

**Cost:** One lock per request and page.

**Test:** `only_the_first_page_for_a_request_is_decoded`.
