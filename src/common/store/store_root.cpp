#include "common/store/store_root.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/format/layout.hpp"
#include "common/store/durable_folders.hpp"
#include "common/store/identity.hpp"
#include "common/store/posix_access.hpp"
#include "common/store/shard_markers.hpp"

namespace tp {
namespace {

SystemResult<> look_for(const Descriptor& root, const std::string& key) {
  return outcome_of(::faccessat(root.number(), key.c_str(), F_OK, 0));
}

bool is_file(const Descriptor& root, const std::string& key) {
  struct stat status {};
  return ::fstatat(root.number(), key.c_str(), &status, 0) == 0 && S_ISREG(status.st_mode);
}

std::optional<std::string> find_declaration(const Descriptor& root, const std::string& name) {
  const auto folders = open_folder(root, layout::name_folder(name)).and_then(read_names);
  // With a pointer, it is a run's folder and no simulation's.
  if (!folders || is_file(root, layout::name_folder(name) + "/declaration")) return std::nullopt;
  for (const std::string& folder : *folders) {
    const auto run = layout::unescape(folder);
    if (run && look_for(root, layout::declaration({name, *run}))) return layout::declaration({name, *run});
  }
  return std::nullopt;
}

// A file that only a store has.
std::optional<std::string> find_witness(const Descriptor& root) {
  if (look_for(root, kShardMarker)) return kShardMarker;
  const auto folders = open_folder(root, "").and_then(read_names);
  // A copy may be shared from a home folder that others can only pass through. Listing that fails by itself.
  if (!folders && folders.error() == std::errc::permission_denied) return ".";
  if (!folders) return std::nullopt;
  for (const std::string& folder : *folders) {
    const auto name = layout::unescape(folder);
    if (auto found = name ? find_declaration(root, *name) : std::nullopt) return found;
  }
  return std::nullopt;
}

}  // namespace

Result<Descriptor> StoreRoot::open() {
  const bool was_marked = marked_;
  const bool may_be_new = !was_marked && age_ == StoreAge::kMayBeNew;
  const auto away = [&](std::string_view why) {
    return fail(Code::kUnavailable, "cannot reach the store at {}: {}; is it mounted?", path_.string(), why);
  };
  auto root = Descriptor::open(AT_FDCWD, path_, O_PATH | O_DIRECTORY);
  if (!root && may_be_new && is_absent(root.error()))
    return fail(Code::kNotFound, "{} does not exist", path_.string());
  if (!root) return away(root.error().message());
  if (const auto marker = look_for(*root, kStoreMarker); marker) {
    marked_ = true;
    const SystemResult<bool> is_same = age_ == StoreAge::kMustExist ? has_same_id(*root) : true;
    if (!is_same) return away(fmt::format("{}: {}", kStoreMarker, is_same.error().message()));
    if (!*is_same) return away("another store has taken its place");
  } else if (was_marked || !is_absent(marker.error())) {
    const std::string advice = is_absent(marker.error()) ? fmt::format(" ({})", kMarkerAdvice) : "";
    return away(fmt::format("{}: {}{}", kStoreMarker, marker.error().message(), advice));
  } else if (!may_be_new && !is_copy(*root)) {
    return away(fmt::format("that folder has neither a simulation nor the file {}", kStoreMarker));
  }
  return std::move(*root);
}

Result<Descriptor> StoreRoot::open_to_write() {
  if (is_new()) static_cast<void>(open());  // Finds the marker, if there is one.
  if (!is_new()) return open();
  const Buffer id(draw_store_id());
  const auto made = make_durable_folder(path_).and_then([&](const Descriptor& root) {
    const AsStoreOwner as_owner(root, "");
    return write_file(root, kStoreMarker, {id}, IfPresent::kKeep, 0, least_mode_of(kStoreMarker));
  });
  if (!made) return fail(Code::kUnavailable, "cannot make {}: {}", path_.string(), made.error().message());
  marked_ = true;
  return open();
}

SystemResult<bool> StoreRoot::has_same_id(const Descriptor& root) {
  const auto read = [&](const char* key) {
    return Descriptor::open(root.number(), key, O_RDONLY).and_then([](const Descriptor& file) {
      return read_range(file, 0, kMostStoreIdBytes);
    });
  };
  return read(kStoreMarker)
      .and_then([&](const Buffer& id) -> SystemResult<Buffer> {
        if (id.text().empty() && look_for(root, kLateStoreId)) return read(kLateStoreId);
        return id;
      })
      .map([this](const Buffer& id) {
        const std::lock_guard lock(mutex_);
        if (id_.empty()) id_ = id.text();
        return id_ == id.text();
      });
}

bool StoreRoot::is_copy(const Descriptor& root) {
  std::unique_lock lock(mutex_);
  std::optional<std::string> witness = witness_;
  lock.unlock();
  if (!witness || !look_for(root, *witness)) witness = find_witness(root);
  lock.lock();
  witness_ = std::move(witness);
  return witness_.has_value();
}

}  // namespace tp
