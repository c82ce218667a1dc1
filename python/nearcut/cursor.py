"""The set of result buffers that a client has."""

import bisect
import json
from collections.abc import Mapping
from typing import NamedTuple

import google_crc32c

from nearcut.errors import DataLossError, InvalidQueryError, JsonObject

CURSOR_VERSION = 1

Ranges = tuple[tuple[int, int], ...]


class Cursor(NamedTuple):
    """Immutable, so that each buffer can keep the cursor that follows it."""

    computation_id: str
    pinned_versions: Mapping[str, int]
    complete_segments: Ranges = ()
    # Maps a segment id to the count and the hash of its first buffers.
    partial_segments: Mapping[int, tuple[int, int]] = {}
    result_bytes: int = 0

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
        range_index = bisect.bisect_right(ranges, segment_id, key=lambda pair: pair[0])
        is_complete = range_index > 0 and segment_id < ranges[range_index - 1][1]
        partial_segments = dict(self.partial_segments)
        prefix_count, prefix_hash = partial_segments.pop(segment_id, (0, 0))
        if is_complete or not prefix_count == sequence_number < buffer_count:
            raise DataLossError(
                f"result buffer is repeated or out of order: {segment_id=}, {sequence_number=}"
            )
        if sequence_number + 1 == buffer_count:
            ranges = insert_index(ranges, range_index, segment_id)
        else:
            prefix_hash = google_crc32c.extend(prefix_hash, checksum.to_bytes(4, "little"))
            partial_segments[segment_id] = (prefix_count + 1, prefix_hash)
        result_bytes = self.result_bytes + value_bytes
        return Cursor(
            self.computation_id, self.pinned_versions, ranges, partial_segments, result_bytes
        )

    def to_json(self) -> JsonObject:
        partial_segments = [[key, *prefix] for key, prefix in self.partial_segments.items()]
        return {"version": CURSOR_VERSION, **self._asdict(), "partial_segments": partial_segments}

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
        if document["version"] != CURSOR_VERSION:
            raise ValueError(f"version={document['version']!r}; expected {CURSOR_VERSION}")
        return Cursor(
            document["computation_id"],
            document["pinned_versions"],
            tuple((begin, end) for begin, end in document["complete_segments"]),
            {key: (count, crc) for key, count, crc in document["partial_segments"]},
            document["result_bytes"],
        )
    except (ValueError, LookupError, TypeError) as error:
        raise InvalidQueryError(f"the cursor is malformed: {error!r}") from error
