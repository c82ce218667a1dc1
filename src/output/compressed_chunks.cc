#include "output/compressed_chunks.h"

#include <libdeflate.h>

#include <deque>
#include <future>

namespace nearcut {
namespace {

/// A chunk takes twice its size while it is being compressed.
constexpr std::uint64_t kMaxPendingChunkBytes = 48 * kMebibyte;

Block shuffle_chunk(ByteSpan values, DataType type) {
  Block planes(values.size());
  visit_data_type(type, [values, output = planes.data()]<typename T>(T) {
    const std::size_t count = values.size() / sizeof(T);
    for (std::size_t plane = 0; plane < sizeof(T); ++plane) {
      for (std::size_t index = 0; index < count; ++index) {
        output[plane * count + index] = values[index * sizeof(T) + plane];
      }
    }
  });
  return planes;
}

Result<CompressedChunk> compress_chunk(const ResultSpool& spool, std::size_t variable_index,
                                       std::int64_t chunk_index) {
  const ResultDescription& description = spool.get_description();
  NEARCUT_ASSIGN_OR_RETURN(Block input, spool.read_chunk(variable_index, chunk_index));
  input = shuffle_chunk(input.get_bytes(), description.variables[variable_index].type);
  const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> context(
      libdeflate_alloc_compressor(kOutputCompressionLevel), libdeflate_free_compressor);
  if (!context) {
    return make_error(ErrorCode::resource_exhausted, "cannot allocate a DEFLATE context");
  }
  Block output(libdeflate_zlib_compress_bound(context.get(), input.size()));
  output.truncate(libdeflate_zlib_compress(context.get(), input.data(), input.size(), output.data(),
                                           output.size()));
  return CompressedChunk{
      variable_index,
      get_output_chunks(description, variable_index).get_chunk_position(chunk_index),
      std::move(output)};
}

}  // namespace

Status compress_spooled_chunks(const ResultSpool& spool, std::int64_t max_thread_count,
                               const CompressedChunkSink& sink) {
  const ResultDescription& description = spool.get_description();
  for (std::size_t variable_index = 0; variable_index < description.variables.size();
       ++variable_index) {
    const OutputChunks chunks = get_output_chunks(description, variable_index);
    const auto max_pending_count = std::clamp<std::uint64_t>(
        kMaxPendingChunkBytes / chunks.get_chunk_bytes(), 1, max_thread_count);
    std::deque<std::future<Result<CompressedChunk>>> pending;
    for (std::int64_t index = 0; index < chunks.get_chunk_count() || !pending.empty();
         pending.pop_front()) {
      for (; index < chunks.get_chunk_count() && pending.size() < max_pending_count; ++index) {
        pending.push_back(std::async(compress_chunk, std::cref(spool), variable_index, index));
      }
      NEARCUT_RETURN_IF_ERROR(pending.front().get().and_then(sink));
    }
  }
  return {};
}

}  // namespace nearcut
