# `/verify` answered 400 for a file with NUL bytes

- **Found by** an independent model tester of clients.
- **Symptom.** A file of receipts that ends in NUL bytes, as after a power loss, got 400 in place of 422 with the invalid line.
- **Cause.** The route treated every error of the line reader as a malformed request.
- **Fix.** The line with a NUL byte is reported as invalid. As in `nuvale verify`, no later line is read.
- **Cost.** Not measured.
- **Test.** `test_a_line_of_nul_bytes_is_invalid`.
