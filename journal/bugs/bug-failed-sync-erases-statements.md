# One failed sync erased the statement store

**Found by** an independent model tester of durability.

**Symptom.** One `fdatasync` of `statements.journal` failed with `EIO`. The node renamed the intact `statements.redb` to
`.damaged`, emptied the journal, and stayed ready. Votes that only this node had could no longer become evidence.

**Cause.** The store took every `EIO` for damage, although only that of a read says that bytes are lost. It also took any panic in a
transaction for damage, including one of the caller's code.

**Fix.** Only a read that fails twice counts as damage. redb reports all I/O errors alike, so the store gives it a backend that marks
failed reads. Any other error stops the node, or waits for space, and changes no file. Only a panic inside redb counts as damage.

**Cost.** A node stops after a failed write of this store, as it does for its log.

**Tests.** `a_failed_sync_of_the_statement_store_stops_the_node_and_keeps_its_files`, `a_panic_of_the_caller_sets_no_file_aside`.
