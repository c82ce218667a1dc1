#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "memory/block_pool.h"
#include "result/compressed_buffer.h"
#include "result/cursor.h"
#include "result/description.h"
#include "result/messages.h"

namespace nearcut {

[[nodiscard]] bool is_result_complete(const Cursor& cursor, const ResultDescription& description);

/// Receives the verified frames of a result stream. An error ends the stream.
class ResultConsumer {
 public:
  virtual ~ResultConsumer() = default;
  /// Is called once per response, before its buffers, unless the response is that of a partition.
  [[nodiscard]] virtual Status accept_description(const ResultDescription& description) = 0;
  [[nodiscard]] virtual Status accept_progress(const QueryProgress& progress) = 0;
  /// The buffers will come in the responses to requests for the cursor's partitions.
  [[nodiscard]] virtual Status accept_partitions() { return {}; }
  /// Returns the offset in a file to which the first value of `buffer` is to be written. The values
  /// have not arrived yet; they get an address that permits a direct write to that offset. It may
  /// be called concurrently with the other methods.
  [[nodiscard]] virtual std::uint64_t get_file_offset(const ResultBufferView& /*buffer*/) const {
    return 0;
  }
  /// `buffer` points into `frame`. The cursor already includes it.
  [[nodiscard]] virtual Status accept_buffer(const ResultBufferView& buffer, Block frame) = 0;
  /// The same for a compressed buffer. By default, calls decompress_buffer() and accept_buffer().
  /// After an error, the cursor must not be used.
  [[nodiscard]] virtual Status accept_compressed_buffer(const CompressedBufferView& buffer,
                                                        Block frame);
};

/// Parses and verifies one response, without I/O. Not thread-safe.
class ResultStreamDecoder {
 public:
  /// `cursor` is that of the request. The decoder creates it from the description if it is absent,
  /// and advances it. Decoders that share it hold `mutex` while they use it or call `consumer`. The
  /// arguments must outlive the decoder.
  ResultStreamDecoder(std::optional<Cursor>& cursor, ResultConsumer& consumer,
                      std::mutex* mutex = nullptr)
      : cursor_(cursor), consumer_(consumer), mutex_(mutex) {}

  /// Prepares for the response to a request for one partition, which has no description.
  void expect_partition(std::int64_t partition_index,
                        std::shared_ptr<const ResultDescription> description) {
    partition_index_ = partition_index;
    description_ = std::move(description);
  }

  /// Consumes the next bytes of the response, split anywhere. Must not be called after an error.
  [[nodiscard]] Status decode_bytes(ByteSpan bytes);

  /// Is set once the manifest has confirmed that the cursor holds the whole result or partition.
  [[nodiscard]] const std::optional<ResultManifest>& get_manifest() const { return manifest_; }
  [[nodiscard]] const std::optional<QueryFailure>& get_failure() const { return failure_; }
  [[nodiscard]] const std::shared_ptr<const ResultDescription>& get_description() const {
    return description_;
  }
  /// Returns the payload of the buffer frames so far, as it was sent.
  [[nodiscard]] std::uint64_t get_transferred_bytes() const { return transferred_bytes_; }

 private:
  enum class Phase : std::uint8_t { frame_header, buffer_header, payload };

  /// Returns the part of the current frame that is filled next, from the start of its header or
  /// payload.
  [[nodiscard]] MutableByteSpan get_destination();
  [[nodiscard]] Status begin_frame();
  void align_payload();
  [[nodiscard]] Status finish_frame();
  [[nodiscard]] Status decode_description(ByteSpan payload);
  [[nodiscard]] Status decode_partitions(std::string_view payload);
  [[nodiscard]] Status decode_buffer(Block memory);
  [[nodiscard]] Status decode_compressed_buffer(Block memory);
  /// Checks a buffer and advances the cursor. `checksum` is that of the uncompressed frame.
  [[nodiscard]] Status record_buffer(const ResultBufferHeader& header, std::uint32_t checksum,
                                     std::size_t value_bytes);
  [[nodiscard]] Status decode_manifest(std::string_view payload);

  std::optional<Cursor>& cursor_;
  ResultConsumer& consumer_;
  std::mutex* mutex_;
  std::optional<std::int64_t> partition_index_;
  ResultFrameHeader header_;
  Block memory_;
  /// Lies in `memory_`.
  MutableByteSpan payload_;
  Phase phase_ = Phase::frame_header;
  /// The received part of the header or of the payload.
  std::size_t filled_bytes_ = 0;
  std::int64_t buffer_count_ = 0;
  std::uint64_t transferred_bytes_ = 0;
  std::shared_ptr<const ResultDescription> description_;
  std::optional<ResultManifest> manifest_;
  std::optional<QueryFailure> failure_;
};

}  // namespace nearcut
