#include "helper/disk/segment_folder.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include "common/format/envelope.hpp"
#include "helper/disk/segment_writer.hpp"

namespace tp::disk {

namespace fs = std::filesystem;

namespace {

constexpr std::array kReserveNames{".reserve", ".reserve-2"};
// Smaller entries share pages, which the cache then reads once.
constexpr uint64_t kLeastDirectBytes = uint64_t{64} << 10;

// The journal's own checksum has passed it, so it is not damage, and may be a later release's only copy.
bool is_of_an_unknown_format(ByteSpan contents) {
  constexpr std::array kKinds{FileKind::kRecord, FileKind::kStripe, FileKind::kLedgerCopy,
                              FileKind::kLedgerEntry};
  const bool has_an_envelope = contents.size() >= kEnvelopeHeaderBytes &&
                               std::ranges::equal(contents.first(4), bytes_of(std::string_view("TIDE")));
  return has_an_envelope && std::ranges::none_of(kKinds, [&](FileKind kind) {
           return envelope_size(kind, contents).has_value();
         });
}

// Past the page cache, which would cost a copy and fresh memory for bytes that are read once. EINVAL if the
// file system refuses, or the file is short.
SystemResult<Buffer> read_direct(const Descriptor& file, uint64_t offset, uint64_t size) {
  if (::fcntl(file.number(), F_SETFL, O_DIRECT) != 0) return last_error();
  const uint64_t lead = offset % kPageBytes;
  const uint64_t length = round_up(lead + size, kPageBytes);
  const FreshBuffer fresh(length + kPageBytes);
  const auto address = reinterpret_cast<uintptr_t>(fresh.bytes.data());
  const size_t skip = round_up(address, kPageBytes) - address;
  const ssize_t got = ::pread(file.number(), &fresh.bytes[skip], length, static_cast<off_t>(offset - lead));
  if (got >= static_cast<ssize_t>(lead + size)) return fresh.buffer.slice(skip + lead, size);
  const std::error_code error(got < 0 ? errno : EINVAL, std::generic_category());
  ::fcntl(file.number(), F_SETFL, 0);
  return tl::unexpected(error);
}

// The whole file, with zeros for each page that the disk cannot read.
SystemResult<Buffer> read_around_errors(const Descriptor& file, size_t& unreadable_pages) {
  SystemResult<Buffer> whole = read_range(file, 0, UINT64_MAX);
  if (whole || whole.error() != std::errc::io_error) return whole;
  const off_t size = ::lseek(file.number(), 0, SEEK_END);
  if (size < 0) return last_error();
  Buffers pages;
  for (uint64_t offset = 0; std::cmp_less(offset, size); offset += kPageBytes) {
    SystemResult<Buffer> page = read_range(file, offset, kPageBytes);
    if (!page && page.error() != std::errc::io_error) return page;
    if (!page) ++unreadable_pages;
    pages.push_back(page.value_or(Buffer(std::string(kPageBytes, '\0'))));
  }
  return join(pages);
}

}  // namespace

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

Result<SegmentFolder::Recovered> SegmentFolder::recover(Salt segment) const {
  Recovered recovered;
  const SystemResult<Buffer> bytes = Descriptor::open(folder_->number(), segment_name(segment), O_RDWR)
                                         .and_then([&](const Descriptor& file) {
                                           return outcome_of(::fdatasync(file.number())).and_then([&] {
                                             return read_around_errors(file, recovered.unreadable_pages);
                                           });
                                         });
  if (!bytes) return failure("recover", segment, bytes.error());
  recovered.file_bytes = bytes->size();
  recovered.entries = scan_segment(segment, bytes->span());
  for (const FoundEntry& entry : recovered.entries) {
    if (!is_of_an_unknown_format(bytes->span().subspan(entry.offset + kEntryHeaderBytes, entry.size)))
      continue;
    return fail(
        Code::kInvalid,
        "{} has an entry of a format version that this release cannot read. It may hold saved blocks or "
        "votes, so the folder is left as it is. Start it with the release that wrote it",
        (path_ / segment_name(segment)).string());
  }
  if (recovered.unreadable_pages > 0) {
    spdlog::error("cannot read {} pages of {}; the file is kept for the next start",
                  recovered.unreadable_pages, (path_ / segment_name(segment)).string());
  }
  return recovered;
}

uint64_t SegmentFolder::room() const {
  constexpr uint64_t kReserveBytes = uint64_t{256} << 20;
  struct statvfs space {};
  if (::fstatvfs(folder_->number(), &space) != 0 || space.f_blocks == 0) return Journal::kEndlessRoom;
  const uint64_t free_bytes = std::min(space.f_bavail * space.f_frsize, Journal::kEndlessRoom);
  return free_bytes - std::min({free_bytes, space.f_blocks / 8 * space.f_frsize, kReserveBytes});
}

uint64_t SegmentFolder::fitting_segment_bytes(uint64_t wanted) const {
  constexpr uint64_t kSegmentsOfADisk = 256;
  constexpr uint64_t kLeastBytes = uint64_t{256} << 10;
  struct statvfs space {};
  if (::fstatvfs(folder_->number(), &space) != 0 || space.f_blocks == 0) return wanted;
  const uint64_t share = round_up(space.f_blocks * space.f_frsize / kSegmentsOfADisk, kPageBytes);
  return std::min(wanted, std::max(share, kLeastBytes));
}

Result<Buffer> SegmentFolder::read(const Place& place) const {
  const SystemResult<Buffer> bytes =
      Descriptor::open(folder_->number(), segment_name(place.segment), O_RDONLY)
          .and_then([&](const Descriptor& file) -> SystemResult<Buffer> {
            const uint64_t size = kEntryHeaderBytes + place.size;
            if (size >= kLeastDirectBytes) {
              if (SystemResult<Buffer> direct = read_direct(file, place.offset, size)) return direct;
            }
            // Reading ahead could cache pages that a direct write is about to change.
            ::posix_fadvise(file.number(), 0, 0, POSIX_FADV_RANDOM);
            return read_range(file, place.offset, size);
          });
  if (!bytes && bytes.error() != std::errc::no_such_file_or_directory) {
    return failure("read", place.segment, bytes.error());
  }
  return entry_in(bytes.value_or(Buffer()), place);
}

Result<Buffer> SegmentFolder::entry_in(const Buffer& bytes, const Place& place) const {
  const auto entry = check_entry(place.segment, place.offset, bytes.span());
  if (!entry || entry->generation != place.generation) {
    return fail(Code::kCorrupt, "the entry at byte {} of {} is damaged", place.offset,
                (path_ / segment_name(place.segment)).string());
  }
  return bytes.slice(kEntryHeaderBytes, entry->size);
}

Result<std::optional<Buffer>> SegmentFolder::read_past_caches(const Place& place, uint64_t size) const {
  const SystemResult<Descriptor> file =
      Descriptor::open(folder_->number(), segment_name(place.segment), O_RDONLY);
  const SystemResult<Buffer> bytes = file.and_then([&](const Descriptor& opened) -> SystemResult<Buffer> {
    SystemResult<Buffer> direct = read_direct(opened, place.offset, size);
    if (direct || direct.error() != std::errc::invalid_argument) return direct;
    ::posix_fadvise(opened.number(), 0, 0, POSIX_FADV_RANDOM);
    return read_range(opened, place.offset, size);
  });
  if (bytes) return *bytes;
  const auto is = [&](std::errc error) { return bytes.error() == error; };
  if (is(std::errc::too_many_files_open) || is(std::errc::too_many_files_open_in_system) ||
      is(std::errc::not_enough_memory))
    return std::nullopt;
  return failure("read", place.segment, bytes.error());
}

Result<> SegmentFolder::probe(const Place& place) const {
  return read_past_caches(place, kEntryHeaderBytes).map([](const auto& /*start*/) {});
}

// Zeros are no entry, so the next start removes a file that a crash leaves.
Result<> SegmentFolder::try_writing(Salt unused, uint64_t segment_bytes) const {
  const std::vector<std::byte> zeros(std::min(segment_bytes, kWriteAheadBytes));
  const auto write_end = [&](const Descriptor& file) -> SystemResult<> {
    for (ByteSpan left = zeros; !left.empty();) {
      const ssize_t wrote = TEMP_FAILURE_RETRY(
          ::pwrite(file.number(), left.data(), left.size(), static_cast<off_t>(segment_bytes - left.size())));
      if (wrote < 0) return last_error();
      left = left.subspan(static_cast<size_t>(wrote));
    }
    return outcome_of(::fdatasync(file.number()));
  };
  const SystemResult<> written =
      Descriptor::open(folder_->number(), segment_name(unused), O_WRONLY | O_CREAT | O_NOFOLLOW)
          .and_then(write_end)
          .and_then([&] { return sync_folder(*folder_); });
  remove(unused);
  if (!written) return failure("write", unused, written.error());
  return {};
}

Result<> SegmentFolder::verify(const Place& place) const {
  return read_past_caches(place, kEntryHeaderBytes + place.size).and_then([&](const auto& bytes) {
    return bytes ? entry_in(*bytes, place).map([](const Buffer& /*sound*/) {}) : Result<>();
  });
}

void SegmentFolder::remove(Salt segment) const {
  ::unlinkat(folder_->number(), segment_name(segment).c_str(), 0);
}

bool SegmentFolder::make_reserve(size_t which, uint64_t bytes) const {
  const auto file =
      Descriptor::open(folder_->number(), kReserveNames.at(which), O_RDWR | O_CREAT | O_NOFOLLOW);
  return file && ::posix_fallocate(file->number(), 0, static_cast<off_t>(bytes)) == 0;
}

bool SegmentFolder::take_reserve(size_t which, Salt segment) const {
  return ::renameat(folder_->number(), kReserveNames.at(which), folder_->number(),
                    segment_name(segment).c_str()) == 0;
}

tl::unexpected<Error> SegmentFolder::failure(std::string_view action, Salt segment,
                                             std::error_code error) const {
  return fail(Code::kUnavailable, "cannot {} {}: {}", action, (path_ / segment_name(segment)).string(),
              error.message());
}

}  // namespace tp::disk
