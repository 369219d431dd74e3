// Tells a file from a copy of it, by what the file system has given it and no program can set. A snapshot or
// a clone of the whole file system keeps that.
#pragma once

#include <filesystem>
#include <optional>

#include "common/base/serial.hpp"

namespace tp {

struct FileStamp {
  int64_t birth_ns = 0;  // Each is 0 if the file system has none that lasts.
  uint64_t inode = 0;
  MSGPACK_DEFINE(birth_ns, inode)

  [[nodiscard]] bool may_be(const FileStamp& other) const {
    if (birth_ns != 0 && other.birth_ns != 0) return birth_ns == other.birth_ns;
    return inode == 0 || other.inode == 0 || inode == other.inode;
  }
};

// kNotFound if it is absent. Blocks.
Result<FileStamp> stamp_of(const std::filesystem::path& file);

}  // namespace tp
