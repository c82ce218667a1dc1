// The command line's client without a disk. Streams the float32 (time, lat, lon) result of the
// query in the first argument, and prints its statistics with the digest of bench/stream_client.py
// and the checksum of bench/full_size_workload.py. An optional second argument is the number of
// connections.

#include <atomic>
#include <chrono>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/hash.h"
#include "client/query/background_writer.h"
#include "client/query/query_stream.h"

namespace nearcut {
namespace {

class RowChecksumWriter final : public ResultWriter {
 public:
  RowChecksumWriter(std::span<std::uint32_t> checksums, std::int64_t row_count)
      : checksums_(checksums), row_count_(row_count) {}

  Status write_buffer(const ResultBufferView& buffer) override {
    const Region& region = buffer.header.region;
    const auto* values = reinterpret_cast<const std::uint32_t*>(buffer.values.data());
    for (std::int64_t step = region.time.begin; step < region.time.end; ++step) {
      for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
        std::atomic_ref(checksums_[step * row_count_ + row]) +=
            std::reduce(values, values + region.lon.size());
        values += region.lon.size();
      }
    }
    return {};
  }

  Status sync() override { return {}; }

 private:
  std::span<std::uint32_t> checksums_;
  std::int64_t row_count_;
};

struct RowChecksumConsumer final : ResultConsumer {
  Status accept_description(const ResultDescription& description) override {
    if (!writer) {
      const std::int64_t row_count = description.axes[kLatAxis].size();
      checksums.resize(description.axes[kTimeAxis].size() * row_count);
      writer.emplace(std::make_unique<RowChecksumWriter>(checksums, row_count));
    }
    return {};
  }
  Status accept_progress(const QueryProgress& /*progress*/) override { return {}; }
  Status accept_buffer(const ResultBufferView& buffer, Block frame) override {
    return writer->write_buffer(buffer, std::move(frame));
  }
  Status accept_compressed_buffer(const CompressedBufferView& buffer, Block frame) override {
    return writer->write_compressed_buffer(buffer, std::move(frame));
  }

  std::vector<std::uint32_t> checksums;
  std::optional<BackgroundWriter> writer;
};

Result<Json> measure_stream(std::string query_text, std::int64_t connection_count) {
  const auto start_time = std::chrono::steady_clock::now();
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  QueryRequest request{std::move(query_text), generate_job_id()};
  request.connection_count = connection_count;
  RowChecksumConsumer consumer;
  NEARCUT_ASSIGN_OR_RETURN(Json statistics,
                           stream_query(connection, request, consumer, [] { return false; }));
  NEARCUT_RETURN_IF_ERROR(consumer.writer->finish_output());
  statistics["elapsed_seconds"] =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  statistics["digest"] = compute_crc32c(std::as_bytes(std::span(consumer.checksums)));
  statistics["checksum"] = std::reduce(consumer.checksums.begin(), consumer.checksums.end());
  return statistics;
}

}  // namespace
}  // namespace nearcut

int main(int argument_count, char** arguments) {
  const auto statistics = nearcut::measure_stream(
      argument_count > 1 ? arguments[1] : "null",
      argument_count > 2 ? std::atoll(arguments[2]) : nearcut::kAutomaticConnectionCount);
  if (!statistics) {
    fmt::print(stderr, "{}\n", statistics.error().message);
    return 1;
  }
  fmt::print("{}\n", nearcut::format_json(*statistics));
}
