#pragma once

#include <filesystem>
#include <random>

namespace tp {

// A new folder, which goes with all that is in it.
struct ScratchFolder {
  explicit ScratchFolder(const std::filesystem::path& parent = std::filesystem::temp_directory_path())
      : path(parent / ("tidepool-test-" + std::to_string(std::random_device()()))) {
    std::filesystem::create_directory(path);
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path); }
  std::string operator/(std::string_view name) const { return path / name; }

  const std::filesystem::path path;
};

}  // namespace tp
