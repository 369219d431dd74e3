#include "disk/segment_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>

namespace tp::disk {

namespace fs = std::filesystem;

Result<SegmentFolder> SegmentFolder::open(const fs::path& path) {
  std::error_code error;
  const fs::path absolute = fs::absolute(path, error);
  SystemResult<Descriptor> folder = error ? tl::unexpected(error) : make_durable_folder(absolute);
  if (!folder) return fail(Code::kUnavailable, "cannot open {}: {}", path.string(), folder.error().message());
  // Some network file systems cannot lock at all, which is no reason to refuse them.
  if (::flock(folder->number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return fail(Code::kConflict, "{} is in use by another helper", path.string());
  }
  return SegmentFolder(absolute, std::make_shared<const Descriptor>(std::move(*folder)));
}

Result<std::vector<Salt>> SegmentFolder::list() const {
  std::vector<Salt> segments;
  std::error_code error;
  for (fs::directory_iterator file(path_, error); file != fs::directory_iterator(); file.increment(error)) {
    const Result<std::optional<Salt>> salt = parse_segment_name(file->path().filename().native());
    if (!salt) return fail(Code::kCorrupt, "{}/{}", path_.string(), salt.error().message);
    if (*salt) segments.push_back(**salt);
  }
  if (error) return fail(Code::kUnavailable, "cannot list {}: {}", path_.string(), error.message());
  return segments;
}

Result<std::vector<FoundEntry>> SegmentFolder::recover(Salt segment) const {
  const SystemResult<Buffer> bytes =
      Descriptor::open(folder_->number(), segment_name(segment), O_RDWR).and_then([](const Descriptor& file) {
        return outcome_of(::fdatasync(file.number())).and_then([&] {
          return read_range(file, 0, UINT64_MAX);
        });
      });
  if (!bytes) return failure("recover", segment, bytes.error());
  return scan_segment(segment, bytes->span());
}

Result<Buffer> SegmentFolder::read(const Place& place) const {
  const SystemResult<Buffer> bytes =
      Descriptor::open(folder_->number(), segment_name(place.segment), O_RDONLY)
          .and_then([&](const Descriptor& file) {
            // Reading ahead could cache pages that a direct write is about to change.
            ::posix_fadvise(file.number(), 0, 0, POSIX_FADV_RANDOM);
            return read_range(file, place.offset, kEntryHeaderBytes + place.size);
          });
  if (!bytes && bytes.error() != std::errc::no_such_file_or_directory) {
    return failure("read", place.segment, bytes.error());
  }
  const auto entry = bytes ? check_entry(place.segment, place.offset, bytes->span()) : std::nullopt;
  if (!entry || entry->generation != place.generation) {
    return fail(Code::kCorrupt, "the entry at byte {} of {} is damaged", place.offset,
                (path_ / segment_name(place.segment)).string());
  }
  return bytes->slice(kEntryHeaderBytes, entry->size);
}

void SegmentFolder::remove(Salt segment) const {
  ::unlinkat(folder_->number(), segment_name(segment).c_str(), 0);
}

tl::unexpected<Error> SegmentFolder::failure(std::string_view action, Salt segment,
                                             std::error_code error) const {
  return fail(Code::kUnavailable, "cannot {} {}: {}", action, (path_ / segment_name(segment)).string(),
              error.message());
}

}  // namespace tp::disk
