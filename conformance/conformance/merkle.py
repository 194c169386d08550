"""Leaf hashes and the RFC 9162 Merkle tree."""

import struct
from hashlib import sha256

from .encoding import DIGEST, SALT, Json, require

DIGEST_BYTES = 32
EMPTY_CHECKPOINT = {"size": 0, "root": sha256().hexdigest()}
ENTRY_PREFIX = struct.Struct("<3sIIQ")


def hash_entry(entry: Json, payload: bytes) -> bytes:
    prefix = ENTRY_PREFIX.pack(b"\0\1\0", entry["member_id"], entry["stream_id"], entry["sequence"])
    return sha256(prefix + SALT(entry["salt"]) + payload).digest()


def hash_children(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def verify_inclusion(leaf_hash: bytes, position: int, proof: list[str], checkpoint: Json) -> None:
    index, last_index = position, checkpoint["size"] - 1
    require(0 <= index <= last_index, f"position {position} is outside {checkpoint}")
    siblings = [DIGEST(sibling) for sibling in reversed(proof)]
    node = leaf_hash
    while last_index:
        # The last node of a level with an even index has no sibling, and moves up unchanged.
        if index % 2 or index < last_index:
            require(bool(siblings), f"the inclusion proof of position {position} is too short")
            sibling = siblings.pop()
            node = hash_children(sibling, node) if index % 2 else hash_children(node, sibling)
        index, last_index = index // 2, last_index // 2
    require(not siblings, f"the inclusion proof of position {position} is too long")
    require(node == DIGEST(checkpoint["root"]), f"position {position} is not in {checkpoint}")


def verify_range(start: int, leaf_hashes: list[bytes], proof: list[str], checkpoint: Json) -> None:
    """Verifies the range proof, from size 0, of the run of `leaf_hashes` at position `start`."""
    end, size = start + len(leaf_hashes), checkpoint["size"]
    require(end <= size, f"position {end - 1} is outside {checkpoint}")
    left_sizes, right_sizes = list_cover_sizes(0, start), list_cover_sizes(end, size)
    require(len(proof) == len(left_sizes) + len(right_sizes), "range_proof has a wrong length")
    hashes = list(map(DIGEST, proof))
    hashes[len(left_sizes) : len(left_sizes)] = leaf_hashes
    sizes = left_sizes + [1] * len(leaf_hashes) + right_sizes
    frontier: list[tuple[int, bytes]] = []
    for subtree_size, node in zip(sizes, hashes, strict=True):
        frontier.append((subtree_size, node))
        while len(frontier) > 1 and frontier[-2][0] == frontier[-1][0]:
            (left_size, left), (_, right) = frontier[-2:]
            frontier[-2:] = [(2 * left_size, hash_children(left, right))]
    root = frontier.pop()[1]
    while frontier:
        root = hash_children(frontier.pop()[1], root)
    require(root == DIGEST(checkpoint["root"]), f"the leaves from {start} are not in {checkpoint}")


def list_cover_sizes(start: int, end: int) -> list[int]:
    sizes = []
    while start < end:
        largest_size = 1 << (end - start).bit_length() - 1
        sizes.append(min(largest_size, start & -start or largest_size))
        start += sizes[-1]
    return sizes


def build_levels(hashes: bytes) -> list[bytes]:
    """Returns the concatenated hashes of the perfect subtrees of each height over `hashes`."""
    levels = [hashes]
    pair_bytes = 2 * DIGEST_BYTES
    while len(hashes) >= pair_bytes:
        ends = range(pair_bytes, len(hashes) + 1, pair_bytes)
        hashes = b"".join([sha256(b"\1" + hashes[end - pair_bytes : end]).digest() for end in ends])
        levels.append(hashes)
    return levels


def get_hash(level: bytes, index: int) -> bytes:
    return level[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]


def compute_root(levels: list[bytes], size: int) -> str:
    """Returns the root of the tree over the first `size` leaves."""
    root = None
    for height, level in enumerate(levels):
        if size >> height & 1:
            subtree = get_hash(level, (size >> height) - 1)
            root = subtree if root is None else hash_children(subtree, root)
    return (sha256().digest() if root is None else root).hex()
