# Certificates for inboxes, lookups and statements

**Problem.** Their receipts [had the time of reading](bugs/bug-selected-receipts-had-the-time-of-reading.md). A stream's receipts have the earliest certificate in the log, which costs a node a search per
certificate and the client a verification. An inbox is also pushed up to 60 times a second to each of 400 followers, and must not pay that each time.

| Option | Result |
|---|---|
| Say so in the manual | The first attempt. It left a recipient without any proof of time |
| The client fetches each receipt again by its stream | A recipient may not read the sender's stream |
| Earliest certificates for every page | 24,000 searches a second at the peak, each with a read of the log and a check of 5 signatures. Not built |
| The newest certificate, with the headers back to the entry's block | About 8 headers per pushed page at the peak. Not built |
| Earliest certificates, unless the newest is within 500 ms of the previous pushed page's | Chosen. That earlier certificate lacks the entries, so the client needs no further proof, and a busy follower costs nothing more |

Otherwise the client applies the rule of streams: linked headers, block times of `max_faulty + 1` nodes, or the earliest certificate among their copies of the page.

A page ends after 32 certificates. Reading 8,192 entries first would waste all but 32 of them for a sparse inbox, on every page. So the node reads 64, and multiplies that only while they take at most 8 certificates.
A dense page reads 64, 2,048 and 8,192 entries, a quarter more than before.

Next to a signed loss, these reads now depend on the search that [continues after the lost blocks](bugs/bug-entry-before-a-loss-had-no-receipt.md).

## Cost

`nuvale inbox` on 7 nodes of one machine with a load average near 150, in the dev profile. Both builds ran at the same time, three reads each. Followers at the peak were not measured.

| Inbox | Before | After |
|---|---|---|
| 60,000 entries of one burst | 1.87, 1.98, 1.86 s | 1.90, 2.20, 1.64 s |
| 130 entries, over 250 ms apart | 0.10, 0.07, 0.10 s | 0.24, 0.10, 0.14 s |

The second has one certificate per entry and a page per 32, so long sparse inboxes are several times slower, as lists of a stream are. A statement's sent entries now cost what `list` does.
