// Small files that hold keys or settings.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.hpp"

namespace tp {

// Replaces the file atomically and durably. It has mode 0600 from the moment it exists.
Result<> write_private_file(const std::filesystem::path& file, std::string_view contents);

// kNotFound if it is absent; kInvalid if it is unreadable, or larger than 1 MiB.
Result<std::string> read_small_file(const std::filesystem::path& file);

}  // namespace tp
