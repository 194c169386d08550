"""Recognizes the payloads of `nuvale bench`, as docs/reference/benchmarking.md specifies."""

import numpy as np

from .history import Table

MULTIPLIER = 0xBB67AE8584CAA73B
WORD_BYTES = 8


def permute_words(words: Table, multiplier: int) -> Table:
    words = words.copy()
    words ^= words >> 32
    for _ in range(2):
        words *= np.uint64(multiplier)
        words ^= words >> 32
    return words


def identify_payloads(payloads: list[bytes]) -> tuple[Table, Table]:
    """Returns each payload's counter, and whether all its bytes are those of that counter."""
    lengths = np.array([len(payload) for payload in payloads], np.int64)
    word_counts = -(-lengths // WORD_BYTES)
    padded = [payload + bytes(-len(payload) % WORD_BYTES) for payload in payloads]
    words = np.frombuffer(b"".join(padded), "<u8")
    starts = np.cumsum(word_counts) - word_counts
    seeds = words[starts] ^ permute_words(lengths.astype(np.uint64), MULTIPLIER)
    word_indexes = (np.arange(len(words)) - np.repeat(starts, word_counts)).astype(np.uint64)
    states = np.repeat(seeds, word_counts) + word_indexes * np.uint64(MULTIPLIER)
    expected = permute_words(states, MULTIPLIER)
    expected[starts] = words[starts]
    padding_bits = (-lengths % WORD_BYTES * 8).astype(np.uint64)
    expected[starts + word_counts - 1] &= ~np.uint64(0) >> padding_bits
    is_generated = np.logical_and.reduceat(expected == words, starts) & (lengths >= WORD_BYTES)
    return permute_words(words[starts], pow(MULTIPLIER, -1, 1 << 64)), is_generated
