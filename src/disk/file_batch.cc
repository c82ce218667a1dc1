#include "disk/file_batch.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace nearcut {
namespace {

namespace fs = std::filesystem;

using OpenFiles = std::vector<std::shared_ptr<const File>>;

/// syncfs() also waits for the writes of other processes, so fewer files are synced one by one.
constexpr std::size_t kMinSyncfsFileCount = 32;
constexpr std::size_t kMaxRenamesPerRequest = 16;

/// With kMinSyncfsFileCount `files`, covers everything written since the first was opened.
Status sync_files(Disk& disk, const OpenFiles& files) {
  if (files.size() >= kMinSyncfsFileCount) {
    return disk.run_request(DiskAccess::sync, [file = files.front(), path = disk.get_path()] {
      return ::syncfs(file->get_descriptor()) == 0
                 ? Status{}
                 : make_errno_error("sync the file system of", path);
    });
  }
  for (const auto& file : files) {
    NEARCUT_RETURN_IF_ERROR(disk.run_request(DiskAccess::sync, [file] { return file->sync(); }));
  }
  return {};
}

/// Opens as many of `directories` as sync_files() needs.
Result<OpenFiles> open_directories(Disk& disk, const std::set<std::string>& directories) {
  const std::vector<std::string> paths(
      directories.begin(),
      std::ranges::next(directories.begin(), kMinSyncfsFileCount, directories.end()));
  return disk.run_request(
      DiskAccess::write, [paths, closer = disk.get_file_closer()]() -> Result<OpenFiles> {
        OpenFiles files;
        for (const std::string& path : paths) {
          NEARCUT_ASSIGN_OR_RETURN(File file, File::open(path, O_RDONLY | O_DIRECTORY));
          files.emplace_back(new File(std::move(file)), closer);
        }
        return files;
      });
}

/// Creates `directories`, in which a parent precedes its children, and adds the parents of new
/// ones.
Status create_directories(Disk& disk, std::set<std::string>& directories) {
  for (const std::string& path : directories) {
    if (find_file_version(disk, path)) {
      continue;
    }
    NEARCUT_RETURN_IF_ERROR(disk.run_request(DiskAccess::write, [path] {
      return ::mkdir(path.c_str(), ACCESSPERMS) == 0 || errno == EEXIST
                 ? Status{}
                 : make_errno_error("create the directory", path);
    }));
    directories.insert(fs::path(path).parent_path());
  }
  return {};
}

Status rename_files(Disk& disk, std::span<StagedPath> sources,
                    std::span<std::string> destinations) {
  std::vector<std::pair<std::string, std::string>> renames;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    renames.emplace_back(sources[index].path, destinations[index]);
  }
  NEARCUT_RETURN_IF_ERROR(disk.run_request(DiskAccess::write, [renames]() -> Status {
    for (const auto& [source, destination] : renames) {
      if (::rename(source.c_str(), destination.c_str()) != 0) {
        return make_errno_error("rename a staged file to", destination);
      }
    }
    return {};
  }));
  for (std::size_t index = 0; index < sources.size(); ++index) {
    sources[index].path.clear();
    disk.watch_file(destinations[index]);
  }
  return {};
}

}  // namespace

StagedPath::~StagedPath() {
  if (!path.empty() && !delete_entry(disk, path)) {
    disk.post_request(DiskAccess::write, [staged_path = path] { ::unlink(staged_path.c_str()); });
  }
}

Result<StagedFile> StagedFile::create(Disk& disk) {
  std::string path = generate_staging_path(disk.get_path());
  NEARCUT_ASSIGN_OR_RETURN(DiskFile file, DiskFile::create(disk, path));
  StagedFile staged{{disk, std::move(path)}, std::move(file)};
  // A directory that was just emptied has no labels until it is attached again.
  NEARCUT_RETURN_IF_ERROR(disk.confirm_identity());
  return staged;
}

void add_directory_chain(const Disk& disk, fs::path directory, std::set<std::string>& directories) {
  while (directory.native().size() > disk.get_path().native().size() &&
         directories.insert(directory).second) {
    directory = directory.parent_path();
  }
}

Status sync_directories(Disk& disk, const std::set<std::string>& directories) {
  NEARCUT_ASSIGN_OR_RETURN(const OpenFiles files, open_directories(disk, directories));
  NEARCUT_RETURN_IF_ERROR(sync_files(disk, files));
  return disk.confirm_identity();
}

void FileBatch::add_file(StagedFile file, std::string path) {
  fs::path directory = fs::path(path).parent_path();
  DiskBatch& batch = append_file(std::move(file), std::move(path));
  add_directory_chain(*batch.disk, std::move(directory), batch.directories);
}

Status FileBatch::add_file(Disk& disk, std::string path, std::string_view contents) {
  NEARCUT_ASSIGN_OR_RETURN(StagedFile staged, StagedFile::create(disk));
  NEARCUT_RETURN_IF_ERROR(staged.file.write_at(0, as_byte_span(contents)));
  const fs::path directory = fs::path(path).parent_path();
  append_file(std::move(staged), std::move(path)).directories.insert(directory);
  return {};
}

Status FileBatch::commit_files() {
  for (DiskBatch& batch : std::exchange(batches_, {})) {
    NEARCUT_RETURN_IF_ERROR(commit_disk_batch(batch));
  }
  return {};
}

FileBatch::DiskBatch& FileBatch::append_file(StagedFile file, std::string path) {
  Disk* const disk = &file.location.disk;
  const auto match = std::ranges::find(batches_, disk, &DiskBatch::disk);
  DiskBatch& batch = match != batches_.end() ? *match : batches_.emplace_back(DiskBatch{disk});
  batch.staged_paths.push_back(std::move(file.location));
  batch.final_paths.push_back(std::move(path));
  if (batch.open_files.size() < kMinSyncfsFileCount) {
    batch.open_files.push_back(std::move(file.file.file_));
  }
  return batch;
}

Status FileBatch::commit_disk_batch(DiskBatch& batch) {
  Disk& disk = *batch.disk;
  NEARCUT_RETURN_IF_ERROR(sync_files(disk, std::exchange(batch.open_files, {})));
  NEARCUT_RETURN_IF_ERROR(create_directories(disk, batch.directories));
  NEARCUT_ASSIGN_OR_RETURN(const OpenFiles directories, open_directories(disk, batch.directories));
  for (std::size_t index = 0; index < batch.final_paths.size(); index += kMaxRenamesPerRequest) {
    const std::size_t count = std::min(kMaxRenamesPerRequest, batch.final_paths.size() - index);
    NEARCUT_RETURN_IF_ERROR(rename_files(disk, std::span(batch.staged_paths).subspan(index, count),
                                         std::span(batch.final_paths).subspan(index, count)));
  }
  NEARCUT_RETURN_IF_ERROR(sync_files(disk, directories));
  return disk.confirm_identity();
}

}  // namespace nearcut
