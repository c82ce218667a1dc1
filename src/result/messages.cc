#include "result/messages.h"

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>

#include "result/json_document.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxJobIdLength = 64;

bool is_valid_job_id(std::string_view job_id) {
  return job_id.size() <= kMaxJobIdLength && std::ranges::all_of(job_id, [](unsigned char code) {
           return std::isalnum(code) != 0 || code == '-' || code == '_';
         });
}

template <typename Message>
Result<Message> parse_message(std::string_view text, std::string_view description,
                              void (*read_members)(const Json&, Message&)) {
  NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_json(text, description));
  return convert_json_document(document, description, ErrorCode::data_loss,
                               [&](const Json& object) -> Result<Message> {
                                 Message message;
                                 read_members(object, message);
                                 return message;
                               });
}

void read_progress(const Json& document, QueryProgress& progress) {
  document.at("queue_position").get_to(progress.queue_position);
  document.at("completed_fraction").get_to(progress.completed_fraction);
  document.at("read_bytes").get_to(progress.read_bytes);
  document.at("network_bytes").get_to(progress.network_bytes);
  progress.should_move = document.value("should_move", false);
  if (document.contains("statistics")) {
    progress.statistics_text = format_json(document.at("statistics").get<Json::object_t>());
  }
}

void read_manifest(const Json& document, ResultManifest& manifest) {
  document.at("computation_id").get_to(manifest.computation_id);
  document.at("result_segment_count").get_to(manifest.result_segment_count);
  document.at("buffer_count").get_to(manifest.buffer_count);
  manifest.statistics_text = format_json(document.at("statistics").get<Json::object_t>());
}

void read_failure(const Json& document, QueryFailure& failure) {
  const Json& error = document.at("error");
  failure.error.code = parse_error_code(error.at("code").get<std::string>());
  error.at("message").get_to(failure.error.message);
  for (const Json& range : error.value("unreadable_segments", Json::array())) {
    failure.unreadable_segments.push_back({range.at(0), range.at(1)});
  }
  failure.is_segment_list_complete = error.value("is_segment_list_complete", false);
  if (error.contains("retry_after_seconds")) {
    failure.retry_after_seconds = error.at("retry_after_seconds").get<double>();
  }
}

}  // namespace

std::string format_query_request(const QueryRequest& request) {
  const auto format_member = [](std::string_view key, std::optional<std::int64_t> value) {
    return value ? fmt::format(R"(,"{}":{})", key, *value) : "";
  };
  return fmt::format(R"({{"query":{},"job_id":{},"cursor":{}{}{}}})", request.query_text,
                     format_json(request.job_id),
                     request.cursor ? format_json(convert_cursor_to_json(*request.cursor)) : "null",
                     format_member("connections", request.connection_count),
                     format_member("partition", request.partition_index));
}

Result<QueryRequest> parse_query_request(std::string_view text) {
  return parse_json(text, "the query").and_then(convert_query_request);
}

Result<QueryRequest> convert_query_request(const Json& document) {
  if (!document.contains("query")) {
    return QueryRequest{.query_text = format_json(document)};
  }
  JsonObjectReader reader(document, "the query request");
  const Json* query = reader.find_member("query");
  const Json* cursor = reader.find_member("cursor");
  QueryRequest request{
      .query_text = query != nullptr ? format_json(*query) : "null",
      .job_id = reader.get_optional<std::string>("job_id").value_or(""),
      .connection_count = reader.get_in_range<std::int64_t>("connections", 0, kMaxConnectionCount),
      .partition_index = reader.get_in_range<std::int64_t>("partition", 0, kMaxPartitionCount - 1)};
  if ((request.connection_count || request.partition_index) && request.job_id.empty()) {
    reader.record_error("'connections' and 'partition' need a 'job_id'");
  }
  if (request.connection_count && request.partition_index) {
    reader.record_error("'connections' and 'partition' exclude each other");
  }
  if (!is_valid_job_id(request.job_id)) {
    reader.record_error(
        fmt::format("'job_id' must have at most {} letters, digits, '-' or '_'", kMaxJobIdLength));
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  if (cursor != nullptr) {
    NEARCUT_ASSIGN_OR_RETURN(request.cursor, parse_cursor(*cursor));
  }
  const std::int64_t partition_count = request.cursor && request.cursor->partitions
                                           ? request.cursor->partitions->get_partition_count()
                                           : 0;
  if (request.partition_index >= partition_count) {
    return make_error(ErrorCode::invalid_argument,
                      "'partition' is {}, but the cursor has {} partitions",
                      *request.partition_index, partition_count);
  }
  return request;
}

std::string format_progress(const QueryProgress& progress) {
  std::string text = format_json({{"queue_position", progress.queue_position},
                                  {"completed_fraction", progress.completed_fraction},
                                  {"read_bytes", progress.read_bytes},
                                  {"network_bytes", progress.network_bytes},
                                  {"should_move", progress.should_move}});
  return progress.statistics_text.empty()
             ? text
             : text.insert(text.size() - 1, R"(,"statistics":)" + progress.statistics_text);
}

std::string format_manifest(const ResultManifest& manifest) {
  return fmt::format(
      R"({{"computation_id":{},"result_segment_count":{},"buffer_count":{},"statistics":{}}})",
      format_json(manifest.computation_id), manifest.result_segment_count, manifest.buffer_count,
      manifest.statistics_text);
}

std::string format_failure(const QueryFailure& failure) {
  Json error = {{"code", get_error_code_name(failure.error.code)},
                {"message", failure.error.message}};
  for (const IndexRange& range : failure.unreadable_segments) {
    error["unreadable_segments"].push_back({range.begin, range.end});
  }
  if (failure.error.code == ErrorCode::unreadable_segments) {
    error["is_segment_list_complete"] = failure.is_segment_list_complete;
  }
  if (failure.retry_after_seconds) {
    error["retry_after_seconds"] = *failure.retry_after_seconds;
  }
  return format_json({{"error", std::move(error)}});
}

Result<QueryProgress> parse_progress(std::string_view text) {
  return parse_message(text, "the progress frame", read_progress);
}

Result<ResultManifest> parse_manifest(std::string_view text) {
  return parse_message(text, "the manifest", read_manifest);
}

Result<QueryFailure> parse_failure(std::string_view text) {
  return parse_message(text, "the error frame", read_failure);
}

}  // namespace nearcut
