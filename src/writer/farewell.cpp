#include "writer/farewell.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "pool/private_file.hpp"

namespace tp {

Farewell::Farewell(const Digest& pool, const RunId& run, const Launch& launch) {
  const uint64_t name = checksum(bytes_of(serialize(std::tuple(pool, run, launch.id, launch.rank))));
  file_ =
      std::filesystem::path(Surroundings().text("TMPDIR", "/tmp")) / fmt::format("tidepool-left-{:x}", name);
}

void Farewell::keep(const Visit& leaving) const { (void)write_private_file(file_, serialize(leaving)); }

std::optional<Visit> Farewell::read() const {
  struct stat status {};
  // Any user may write to the folder.
  if (lstat(file_.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_uid != geteuid())
    return std::nullopt;
  const Result<Visit> leaving =
      read_small_file(file_).and_then([](const auto& bytes) { return deserialize<Visit>(bytes_of(bytes)); });
  return leaving && leaving->leaving ? std::optional(*leaving) : std::nullopt;
}

void Farewell::discard() const { unlink(file_.c_str()); }

}  // namespace tp
