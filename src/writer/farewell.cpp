#include "writer/farewell.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "pool/private_file.hpp"

namespace tp {

Farewell::Farewell(const Digest& pool, const RunId& run, const Launch& launch) {
  const uint64_t name = checksum(bytes_of(serialize(std::tuple(pool, run, launch.id, launch.rank))));
  folder_ =
      std::filesystem::path(Surroundings().text("TMPDIR", "/tmp")) / fmt::format("tidepool-left-{:x}", name);
}

// Any user may write beside the folder.
bool Farewell::is_own() const {
  struct stat status {};
  return lstat(folder_.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid();
}

void Farewell::keep(const Visit& leaving) const {
  mkdir(folder_.c_str(), S_IRWXU);
  if (is_own()) (void)write_private_file(folder_ / std::to_string(leaving.writer), serialize(leaving));
}

std::vector<Visit> Farewell::read() const {
  std::vector<Visit> leavings;
  if (!is_own()) return leavings;
  std::error_code gone;
  for (const auto& file : std::filesystem::directory_iterator(folder_, gone)) {
    const Result<Visit> leaving =
        read_small_file(file).and_then([](const auto& bytes) { return deserialize<Visit>(bytes_of(bytes)); });
    if (leaving && leaving->leaving) leavings.push_back(*leaving);
  }
  return leavings;
}

void Farewell::discard(const Visit& leaving) const {
  unlink((folder_ / std::to_string(leaving.writer)).c_str());
  rmdir(folder_.c_str());
}

}  // namespace tp
