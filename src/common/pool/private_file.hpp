// Small files that hold keys or settings.
#pragma once

#include <filesystem>
#include <string_view>

#include "common/base/result.hpp"

namespace tp {

// Replaces the file atomically and durably. It has mode 0600 from the moment it exists.
Result<> write_private_file(const std::filesystem::path& file, std::string_view contents);

// The same for a file that is there, and is no symbolic link. It keeps its owner, group, mode and access
// list.
Result<> rewrite_file(const std::filesystem::path& file, std::string_view contents);

// Makes the folder with mode 0700, or gives it that mode. Its parents are made as usual.
Result<> make_private_folder(const std::filesystem::path& folder);

// kNotFound if it is absent; kInvalid if it is unreadable, or larger than 1 MiB.
Result<std::string> read_small_file(const std::filesystem::path& file);

}  // namespace tp
