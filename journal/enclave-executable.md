# The enclave's executable

**Problem.** The enclave was a subcommand of `nuvale`. Whoever audits an enclave must trust all that it links, and that was
the node, TLS, gRPC and the fault injectors: 189 crates and 31.6 MB without symbols.

| Option | Why not, or why |
|---|---|
| A binary in the `enclave` package | `cargo install --path crates/cli` would not install it. Not built |
| Embed the small executable in `nuvale` | Needs a nested cargo call in a build script, or unstable artifact dependencies. Not built |
| A second binary of the `cli` package that `nuvale` requires | `cargo run -- demo` builds only `nuvale`, and operators copy that one file. Not built |
| The same, and `nuvale enclave` runs the library itself if the binary is missing | Chosen |

A binary links only the crates that it names, whatever its package depends on. `nuvale-enclave` has 46 crates, without
procedural macros, and 3.5 MB without symbols. A test searches its symbols for the node, Tokio, rustls and tonic. The key
and cluster files had to leave `api`, which has gRPC, for a crate of their own. `lexopt` replaces clap there.

A stale `nuvale-enclave` is likely: `cargo run` does not rebuild it, and an upgrade may copy one file. `nuvale enclave`
therefore compares versions before it runs the other executable, and each connection starts with the protocol version.

## Opening a session

A node exited in 17 of 150 kills of its enclave, because a dying process still accepts connections from its backlog and
only `connect` was retried. Every step up to the counter is now one attempt. With the same 150 kills on one core, the node
kept running.

## Files that belong together

The connection's greeting also has the enclave's key and ledger, which lets a node check an enclave whose files it cannot
read. The counter's owner is in the counter's own slot, in bytes that were zero. A file beside the counter would miss a
counter that is copied alone, as `install-node` does. A counter of version 0.1.0 has no owner, so the node compares it with
its log, which must have the block of its last vote, and the enclave writes the owner only when the counter moves. Of two
swapped counters the newer is refused, and R2 finds the older. Equal ones are interchangeable. Declaring every such counter
lost would be simpler, and no cluster could then restart after its upgrade.

A node opens its enclave twice. The first session checks the identity before anything is written. The second reads the
counter under the data directory's lock: an earlier reading could be stale if the previous node was still running.

Keys are checked against the saved epochs, because reading the logged ones means a replay, which writes. The price is that
a node with rotated keys needs `cluster.epochs.json`, which the rotation has required anyway.
