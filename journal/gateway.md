# Other languages, and the size of receipts

## Problem

Most banks run Java, where one append took 188 lines and had no failover. grpcio could not connect at all. Each change of a
configuration with 400 members added 39 KB to every later receipt.

## Gateway

It is a thin layer on the Rust SDK, so verification, grouping and failover exist once.

- **Callers number their entries.** An idempotency key would need a durable table in the gateway. The ledger already is one.
- **One writer per stream.** A writer per request would cost two reads and a handshake each. Consecutive requests share one.
  Any other request drains it and opens the stream again, which is slow, rare and simple.
- **Every 5xx is `unknown`**, also when the SDK says that this attempt sent nothing. HTTP clients repeat requests by themselves,
  so an earlier attempt may have committed, and `rejected` would invite a second payment.
- **The checkpoint is saved before the response.** Saving it once a second would be faster, but a restarted gateway could then
  deny an entry that it had acknowledged. One write serves all waiting requests.

## Stock gRPC libraries

The first guess was that BoringSSL only fails to verify Ed25519, so nodes got a second certificate with an ECDSA key. grpcio then
failed with `NO_COMMON_SIGNATURE_ALGORITHMS`, also against `openssl s_server`: it cannot sign with Ed25519 either. Both sides may
now present an ECDSA key that their configured key has certified. The configuration's format is unchanged.

## Rustls beside `ring`

Rustls panics in `ClientConfig::builder` if both of its providers are compiled in, and Cargo unifies features.

| Option | Outcome |
|---|---|
| Install a default provider from the SDK | Too late if the application builds its configuration first, and it breaks one that installs its own |
| A Cargo feature for `ring` | The default would still panic |
| `rustls-graviola` | Needs processor features that some virtual machines hide |
| Connect rustls to aws-lc-rs in `tls/provider.rs` | Chosen. It has no arithmetic, and every test runs it against the stock provider, which servers keep |

## Receipts

Epoch proofs moved to `cluster.epochs.json`. The SDK writes it before it adopts the epoch, so no caller holds a receipt that its
file cannot verify. The checkpoint file had the proofs too, and is written with every response, so they moved to a file beside it.
