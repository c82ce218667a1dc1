"""The set of result buffers that a client has."""

import bisect
import json
from collections.abc import Mapping
from typing import NamedTuple

import google_crc32c

from nearcut.errors import DataLossError, InvalidQueryError, JsonObject

CURSOR_VERSION = 1
PARTITIONED_CURSOR_VERSION = 2

Ranges = tuple[tuple[int, int], ...]


class PartitionLayout(NamedTuple):
    """A segment's rank is its position when the partitions are delivered one after the other."""

    time_tile_count: int
    tile_edges: list[int]
    is_time_innermost: bool

    @property
    def partition_count(self) -> int:
        return len(self.tile_edges) - 1

    @property
    def segment_count(self) -> int:
        return self.time_tile_count * self.tile_edges[-1]

    def get_ranks(self, partition_index: int) -> range:
        begin, end = self.tile_edges[partition_index : partition_index + 2]
        return range(begin * self.time_tile_count, end * self.time_tile_count)

    def get_rank(self, segment_id: int) -> int:
        time_tile, tile = divmod(segment_id, self.tile_edges[-1])
        if self.is_time_innermost:
            return tile * self.time_tile_count + time_tile
        index = bisect.bisect_right(self.tile_edges, tile)
        begin, end = self.tile_edges[index - 1 : index + 1]
        return begin * self.time_tile_count + time_tile * (end - begin) + tile - begin


class Cursor(NamedTuple):
    """Immutable, so that each buffer can keep the cursor that follows it."""

    computation_id: str
    pinned_versions: Mapping[str, int]
    # Ranges of segment ids, or of their ranks in `partitions`.
    complete_segments: Ranges = ()
    # Maps a segment id to the count and the hash of its first buffers.
    partial_segments: Mapping[int, tuple[int, int]] = {}
    result_bytes: int = 0
    partitions: PartitionLayout | None = None

    def add_buffer(
        self,
        segment_id: int,
        sequence_number: int,
        buffer_count: int,
        checksum: int,
        value_bytes: int,
    ) -> "Cursor":
        """Raises DataLossError unless the buffer is the next one of its result segment."""
        ranges = self.complete_segments
        rank = self.partitions.get_rank(segment_id) if self.partitions else segment_id
        range_index = bisect.bisect_right(ranges, rank, key=lambda pair: pair[0])
        is_complete = range_index > 0 and rank < ranges[range_index - 1][1]
        partial_segments = dict(self.partial_segments)
        prefix_count, prefix_hash = partial_segments.pop(segment_id, (0, 0))
        if is_complete or not prefix_count == sequence_number < buffer_count:
            raise DataLossError(
                f"result buffer is repeated or out of order: {segment_id=}, {sequence_number=}"
            )
        if sequence_number + 1 == buffer_count:
            ranges = insert_index(ranges, range_index, rank)
        else:
            prefix_hash = google_crc32c.extend(prefix_hash, checksum.to_bytes(4, "little"))
            partial_segments[segment_id] = (prefix_count + 1, prefix_hash)
        result_bytes = self.result_bytes + value_bytes
        return Cursor(
            self.computation_id,
            self.pinned_versions,
            ranges,
            partial_segments,
            result_bytes,
            self.partitions,
        )

    def count_missing_segments(self, partition_index: int) -> int:
        assert self.partitions
        ranks = self.partitions.get_ranks(partition_index)
        return len(ranks) - sum(
            max(min(end, ranks.stop) - max(begin, ranks.start), 0)
            for begin, end in self.complete_segments
        )

    def to_json(self) -> JsonObject:
        partial_segments = [[key, *prefix] for key, prefix in self.partial_segments.items()]
        document = {
            "version": CURSOR_VERSION,
            **self._asdict(),
            "partial_segments": partial_segments,
        }
        if layout := document.pop("partitions"):
            document |= {"version": PARTITIONED_CURSOR_VERSION, "partitions": layout._asdict()}
        return document

    def to_text(self) -> str:
        return json.dumps(self.to_json(), separators=(",", ":"))


def insert_index(ranges: Ranges, range_index: int, index: int) -> Ranges:
    """Inserts `index` before `ranges[range_index]`, and merges adjacent ranges."""
    before, after = ranges[:range_index], ranges[range_index:]
    begin, end = index, index + 1
    if before and before[-1][1] == begin:
        begin, before = before[-1][0], before[:-1]
    if after and after[0][0] == end:
        end, after = after[0][1], after[1:]
    return (*before, (begin, end), *after)


def parse_cursor(text: str | bytes) -> Cursor:
    try:
        document = json.loads(text)
        if (version := document["version"]) not in (CURSOR_VERSION, PARTITIONED_CURSOR_VERSION):
            raise ValueError(
                f"{version=}; expected {CURSOR_VERSION} or {PARTITIONED_CURSOR_VERSION}"
            )
        return Cursor(
            document["computation_id"],
            document["pinned_versions"],
            tuple((begin, end) for begin, end in document["complete_segments"]),
            {key: (count, crc) for key, count, crc in document["partial_segments"]},
            document["result_bytes"],
            PartitionLayout(**document["partitions"]) if version != CURSOR_VERSION else None,
        )
    except (ValueError, LookupError, TypeError) as error:
        raise InvalidQueryError(f"the cursor is malformed: {error!r}") from error
