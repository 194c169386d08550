# One bucket behind two endpoints counts as two copies

**Found by** a model reviewer, from reading. A test on MinIO confirms it.

**How it shows.** Four nodes archive to their own prefixes of one bucket, and one names a proxy as its endpoint. `nuvale status` counts two copies, so a wipe or a removal can leave fewer independent ones than it requires.
The nodes still have separate objects, so an entry is lost only with the bucket. With one URL they read the same instance ID, and count once under any name.

**Cause.** Only the endpoint and the bucket's name show that two prefixes share a bucket.

**Fix.** None. Two designs were examined, and neither was built:

| Design | Why not |
|---|---|
| Ignore the endpoint | Operators with equal bucket names on their own servers would become one copy, and could wipe no node. Beside 0.8.0, whose digest has the endpoint, even one endpoint would count twice |
| Write an ID at the bucket's root | A node may have access only to its prefix, and existing archives have no such object |

**Test.** `known_issue_one_bucket_behind_two_endpoints_is_one_copy` is expected to fail.
