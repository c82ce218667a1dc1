#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "sources/array/array_source.h"

namespace nearcut {

class Hdf5Handle;

/// HDF5 reports every failure to open a file alike. Returns ErrorCode::resource_exhausted if the
/// process can open no further file.
[[nodiscard]] Status check_descriptor_limit();

[[nodiscard]] Result<std::shared_ptr<const Hdf5Handle>> open_hdf5_file(
    const std::filesystem::path& path);

/// The group keeps its file open. If it cannot be opened, reading its variables fails.
[[nodiscard]] std::shared_ptr<const Hdf5Handle> open_hdf5_group(const Hdf5Handle& parent,
                                                                const char* name);

/// Returns a reader for the NetCDF-4 variable `array` of `group`, which may be a file. Its
/// unwritten cells are `array.absent_record_value`, unless the file defines their value. Sets
/// `array.has_absent_records`.
///
/// The reader holds the library lock only while it copies stored bytes, and decompresses on the
/// calling thread. With filters other than shuffle, deflate, Zstandard and Blosc, HDF5 decodes the
/// chunk under the lock.
[[nodiscard]] Result<SourceChunkReader> make_hdf5_chunk_reader(
    std::shared_ptr<const Hdf5Handle> group, const std::filesystem::path& path, SourceArray& array);

}  // namespace nearcut
