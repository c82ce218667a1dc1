#include "catalog/replication/snapshot_file.h"

#include <zstd.h>

#include <optional>

#include "base/file.h"
#include "base/log.h"
#include "catalog/replication/catalog_changes.h"
#include "etcd/snapshot.pb.h"

namespace nearcut {
namespace {

constexpr std::string_view kLogName = "nearcut catalog log version=";
constexpr std::size_t kFrameBytes = 512 * kKibibyte;
/// A frame exceeds kFrameBytes by at most one value of etcd.
constexpr std::size_t kMaxFrameBytes = 8 * kMebibyte;

Result<std::string> compress_frame(const CatalogChanges& changes) {
  const std::string bytes = changes.SerializeAsString();
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) {
    return make_error(ErrorCode::internal, "cannot compress the catalog: {}",
                      ZSTD_getErrorName(size));
  }
  frame.resize(size);
  return frame;
}

/// Removes the first frame from `frames`. Returns nothing if it is damaged.
std::optional<CatalogChanges> take_frame(std::string_view& frames) {
  const std::size_t frame_size = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
  const auto content_size = ZSTD_getFrameContentSize(frames.data(), frames.size());
  if (ZSTD_isError(frame_size) != 0 || content_size > kMaxFrameBytes) {
    return std::nullopt;
  }
  std::string bytes(content_size, '\0');
  CatalogChanges changes;
  if (ZSTD_decompress(bytes.data(), bytes.size(), frames.data(), frame_size) != bytes.size() ||
      !changes.ParseFromString(bytes)) {
    return std::nullopt;
  }
  frames.remove_prefix(frame_size);
  return changes;
}

}  // namespace

Status encode_log_frames(const CatalogState& earlier, const CatalogState& state,
                         const std::function<Status(std::string)>& write_frame) {
  CatalogChanges changes;
  StoredSnapshot stored;
  std::size_t byte_count = 0;
  const auto finish_frame = [&](const std::string& next_key) {
    changes.set_revision(state.get_revision());
    changes.set_digest(state.get_digest());
    changes.set_entries(std::exchange(stored, {}).SerializeAsString());
    changes.set_next_key(next_key);
    byte_count = 0;
    return compress_frame(std::exchange(changes, {})).and_then(write_frame);
  };
  Status status;
  state.visit_changes(earlier, "", [&](const KeyValue* before, const KeyValue* after) {
    const std::string& key = (after != nullptr ? after : before)->key;
    if (byte_count >= kFrameBytes) {
      status = finish_frame(key);
    }
    byte_count += key.size();
    if (after != nullptr) {
      byte_count += after->value.size();
      store_entry(*after, stored);
    } else {
      changes.add_deleted_keys(key);
    }
    return status.has_value();
  });
  NEARCUT_RETURN_IF_ERROR(status);
  return finish_frame("");
}

Result<CatalogState> parse_snapshot_file(std::string_view contents, std::string_view source) {
  if (!contents.starts_with(kLogName)) {
    NEARCUT_ASSIGN_OR_RETURN(CatalogSnapshot snapshot, parse_catalog_snapshot(contents, source));
    return CatalogState(std::move(snapshot));
  }
  if (!contents.starts_with(kSnapshotLogHeader)) {
    return make_error(ErrorCode::failed_precondition,
                      "'{}' has an unknown format version; use the release that wrote it", source);
  }
  std::string_view frames = contents.substr(kSnapshotLogHeader.size());
  CatalogState state;
  std::optional<CatalogState> complete_state;
  for (auto changes = take_frame(frames); changes && apply_catalog_changes(*changes, state);
       changes = take_frame(frames)) {
    if (changes->next_key().empty() && changes->digest() == state.get_digest()) {
      complete_state = state;
    }
  }
  if (!complete_state) {
    return make_error(ErrorCode::data_loss, "'{}' is damaged or is not a nearcut catalog", source);
  }
  if (!frames.empty()) {
    log_warning("'{}' is torn or damaged after revision {}", source,
                complete_state->get_revision());
  }
  return *std::move(complete_state);
}

Result<CatalogState> read_snapshot_state(const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  return parse_snapshot_file(contents, path.string());
}

Result<CatalogSnapshot> read_catalog_snapshot(const std::filesystem::path& path) {
  return read_snapshot_state(path).map(&CatalogState::copy_snapshot);
}

}  // namespace nearcut
