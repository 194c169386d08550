# Mixed backups, and a rebuild that meets a damaged block (open)

**Found by** the developers, from reading. Neither gives a wrong answer, and no fix was attempted.

**Segments of two backups are mixed.** The index then locates blocks where the log has other intact records, and they stay damaged until `index/` is deleted. Overwriting those records is
excluded, because the index may be the wrong side (`a_repair_overwrites_no_intact_record`). The node could delete its index and restart by itself. But that rebuild ends the log at the first
block that the foreign segment lacks, which must not happen unattended on what may be the last copy. A sound fix first copies the foreign segment to `damaged/`, and fetches all blocks that the index locates in it before it replaces the file.

**`index/` is deleted while a block is damaged.** Without that block's leaves there is no Merkle frontier, so no replay can pass it. The start moves the later segments to `damaged/`, and the node fetches
them again. A fix would keep them, start the node's network to fetch the one block, and then replay again.

**Tests.** The expected failures `a_segment_of_another_backup_is_repaired` and `a_rebuild_of_the_index_keeps_the_blocks_after_a_damaged_one`.
