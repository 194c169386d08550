# The independent verifier accepted a receipt dated 1970

- **Found by** an independent model tester of clients, who compared it with `nuvale verify`.
- **Symptom.** It accepted `recorded_at` of 1970 beside a recovery certificate, and altered padding bits in `payload_base64`. It refused digests in upper case.
- **Cause.** It formatted a recovery header's timestamp of 0, which means no time. Python's decoder ignores padding bits. Digests were compared as text.
- **Fix.** It refuses that field and non-canonical Base64, and converts digests to lower case first. The product was right in all three cases.
- **Cost.** Not measured.
- **Tests.** `test_a_recovery_certificate_proves_no_time`, `test_altered_padding_bits_are_invalid` and `test_hexadecimal_text_may_be_upper_case`.
