#include "client/query/partial_output.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <nlohmann/json.hpp>

namespace nearcut {
namespace {

constexpr const char* kDirectorySuffix = ".nearcut-partial";
constexpr const char* kLockName = "lock";
/// The name carries the version of the directory's layout.
constexpr const char* kRequestName = "request-v1.json";
constexpr const char* kNewRequestName = "new-request";
constexpr const char* kStagedName = "staged";
/// Holds the new or the earlier Zarr store during their exchange, so it is never resumed.
constexpr const char* kExchangedName = "exchanged";
/// The earlier Zarr store has this name on a file system that cannot exchange directories.
constexpr const char* kReplacedName = "replaced";
constexpr const char* kCompressionKey = "is_output_compressed";
constexpr const char* kMissingValueKey = "missing_value";
constexpr const char* kPointColumnsKey = "point_columns";

std::string format_output_request(const OutputRequest& request) {
  std::string text = format_query_request({request.query_text, request.job_id, request.cursor});
  if (request.missing_value) {
    text.insert(1, fmt::format(R"("{}":{},)", kMissingValueKey, *request.missing_value));
  }
  if (const auto& columns = request.point_columns) {
    const Json member = {{"headings", columns->headings}, {"rows", columns->rows}};
    text.insert(1, fmt::format(R"("{}":{},)", kPointColumnsKey, format_json(member)));
  }
  return request.is_output_compressed
             ? text.insert(1, fmt::format(R"("{}":true,)", kCompressionKey))
             : text;
}

Result<OutputRequest> parse_output_request(std::string_view text) {
  NEARCUT_ASSIGN_OR_RETURN(Json document, parse_json(text, "the query"));
  const bool is_compressed = document.is_object() && document.erase(kCompressionKey) > 0;
  std::optional<std::int64_t> missing_value;
  if (document.contains(kMissingValueKey) && document[kMissingValueKey].is_number_integer()) {
    missing_value = document[kMissingValueKey].get<std::int64_t>();
    document.erase(kMissingValueKey);
  }
  std::shared_ptr<const PointColumns> point_columns;
  if (document.contains(kPointColumnsKey)) {
    JsonObjectReader reader(document[kPointColumnsKey], kPointColumnsKey);
    point_columns =
        std::make_shared<PointColumns>(reader.get_required<std::vector<std::string>>("headings"),
                                       reader.get_required<std::vector<std::string>>("rows"));
    NEARCUT_RETURN_IF_ERROR(reader.check_members());
    document.erase(kPointColumnsKey);
  }
  NEARCUT_ASSIGN_OR_RETURN(QueryRequest request, convert_query_request(document));
  return OutputRequest{std::move(request), is_compressed, missing_value, std::move(point_columns)};
}

bool is_present(const std::filesystem::path& path) { return ::access(path.c_str(), F_OK) == 0; }

Status rename_path(const std::filesystem::path& source, const std::filesystem::path& destination) {
  if (::rename(source.c_str(), destination.c_str()) != 0) {
    return make_errno_error(fmt::format("rename '{}' to", source.string()), destination);
  }
  return {};
}

/// On a file system without locks, succeeds without one.
bool acquire_lock(const File& file) {
  if (::flock(file.get_descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return false;
  }
  struct stat status = {};
  return ::fstat(file.get_descriptor(), &status) == 0 && status.st_nlink > 0;
}

}  // namespace

std::filesystem::path get_partial_directory(const std::filesystem::path& output_path) {
  return output_path.string() + kDirectorySuffix;
}

bool has_stored_query(const std::filesystem::path& output_path, const OutputRequest& request) {
  const Result<OutputRequest> stored =
      read_file(get_partial_directory(output_path) / kRequestName).and_then(parse_output_request);
  if (!stored) {
    return false;
  }
  const auto get_columns = [](const OutputRequest& other) {
    return other.point_columns ? *other.point_columns : PointColumns();
  };
  const Result<Json> query = parse_json(request.query_text, "the query");
  return query && get_columns(*stored) == get_columns(request) &&
         stored->is_output_compressed == request.is_output_compressed &&
         stored->missing_value == request.missing_value &&
         parse_json(stored->query_text, "the query").value_or(Json()) == *query;
}

Result<PartialOutput> PartialOutput::open(const std::filesystem::path& output_path) {
  const std::filesystem::path directory = get_partial_directory(output_path);
  if (::mkdir(directory.c_str(), ACCESSPERMS) != 0 && errno != EEXIST) {
    return make_errno_error("create", output_path);
  }
  if (std::error_code error; std::filesystem::is_symlink(directory, error)) {
    return make_error(ErrorCode::failed_precondition, "'{}' must not be a symbolic link",
                      directory.string());
  }
  NEARCUT_ASSIGN_OR_RETURN(File lock_file, File::open(directory / kLockName, O_RDWR | O_CREAT));
  if (!acquire_lock(lock_file)) {
    return make_error(ErrorCode::failed_precondition, "another process is writing '{}'",
                      output_path.string());
  }
  PartialOutput output(output_path, directory, std::move(lock_file));
  NEARCUT_RETURN_IF_ERROR(output.restore_replaced_output());
  return output;
}

PartialOutput::~PartialOutput() {
  const bool is_moved_from = lock_file_->get_descriptor() < 0;
  if (!is_moved_from && !has_request() && clear_directory()) {
    ::unlink((directory_ / kLockName).c_str());
    // NFS keeps an entry for a file until it is closed.
    lock_file_.reset();
    ::rmdir(directory_.c_str());
  }
}

std::filesystem::path PartialOutput::get_staged_path() const { return directory_ / kStagedName; }

bool PartialOutput::has_request() const { return is_present(directory_ / kRequestName); }

Result<OutputRequest> PartialOutput::read_request() const {
  const std::filesystem::path path = directory_ / kRequestName;
  Result<OutputRequest> request = read_file(path).and_then(parse_output_request);
  if (!request) {
    return make_error(request.error().code, "cannot resume from '{}', so run the query again: {}",
                      path.string(), request.error().message);
  }
  return request;
}

Status PartialOutput::begin_request(const OutputRequest& request) const {
  if (has_request() || request.cursor) {
    // At any crash, there is a request, and no cursor outlives its data.
    NEARCUT_RETURN_IF_ERROR(write_checkpoint(request));
    return clear_directory();
  }
  // The first request refers to no data, so it needs no sync.
  NEARCUT_RETURN_IF_ERROR(clear_directory());
  NEARCUT_ASSIGN_OR_RETURN(const File file,
                           File::open(directory_ / kNewRequestName, O_WRONLY | O_CREAT | O_EXCL));
  NEARCUT_RETURN_IF_ERROR(file.write_at(0, as_byte_span(format_output_request(request))));
  return rename_path(directory_ / kNewRequestName, directory_ / kRequestName);
}

Status PartialOutput::write_checkpoint(const OutputRequest& request) const {
  return write_file_atomically(directory_ / kRequestName, format_output_request(request));
}

Status PartialOutput::discard_request() const {
  if (!has_request()) {
    return {};
  }
  if (::unlink((directory_ / kRequestName).c_str()) != 0) {
    return make_errno_error("remove", directory_ / kRequestName);
  }
  return {};
}

Status PartialOutput::commit_output() const {
  if (std::error_code error;
      std::filesystem::is_directory(get_staged_path(), error) && is_present(output_path_)) {
    NEARCUT_RETURN_IF_ERROR(replace_store());
  } else {
    NEARCUT_RETURN_IF_ERROR(rename_path(get_staged_path(), output_path_));
  }
  NEARCUT_RETURN_IF_ERROR(discard_request());
  return sync_directory(output_path_.parent_path());
}

Status PartialOutput::replace_store() const {
  const std::filesystem::path exchanged_path = directory_ / kExchangedName;
  // An interrupted commit leaves these. If one remains, its renaming reports the error.
  for (const char* name : {kExchangedName, kReplacedName}) {
    std::error_code error;
    std::filesystem::remove_all(directory_ / name, error);
  }
  NEARCUT_RETURN_IF_ERROR(rename_path(get_staged_path(), exchanged_path));
  if (::renameat2(AT_FDCWD, exchanged_path.c_str(), AT_FDCWD, output_path_.c_str(),
                  RENAME_EXCHANGE) == 0) {
    return {};
  }
  // NFS and Lustre have no RENAME_EXCHANGE.
  Status status = rename_path(output_path_, directory_ / kReplacedName).and_then([&] {
    return rename_path(exchanged_path, output_path_);
  });
  if (!status) {
    NEARCUT_RETURN_IF_ERROR(restore_replaced_output());
    NEARCUT_RETURN_IF_ERROR(rename_path(exchanged_path, get_staged_path()));
  }
  return status;
}

Status PartialOutput::clear_directory() const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error);
       !error && entry != std::filesystem::directory_iterator();) {
    if (const auto name = entry->path().filename(); name != kLockName && name != kRequestName) {
      std::filesystem::remove_all(entry->path(), error);
    }
    if (!error) {
      entry.increment(error);
    }
  }
  if (error) {
    return make_error(ErrorCode::io_error, "cannot clear '{}': {}", directory_.string(),
                      error.message());
  }
  return {};
}

Status PartialOutput::restore_replaced_output() const {
  if (has_request() && is_present(directory_ / kReplacedName) && !is_present(output_path_)) {
    return rename_path(directory_ / kReplacedName, output_path_);
  }
  return {};
}

}  // namespace nearcut
