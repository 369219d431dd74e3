#include "common/store/window_receipts.hpp"

#include "common/format/layout.hpp"
#include "common/store/owners.hpp"
#include "common/store/results.hpp"
#include "common/store/upkeep_files.hpp"

namespace tp {
namespace {

std::string windows_folder(const RunId& source) { return layout::run_folder(source) + "/windows"; }

std::string receipt_folder(const RunId& source, uint64_t length) {
  return fmt::format("{}/{:012}", windows_folder(source), length);
}

std::string receipt_key(const RunId& source, uint32_t length, uint64_t window) {
  return fmt::format("{}/{:012}", receipt_folder(source, length), window);
}

template <class T>
Result<T> read_windows_file(Store& store, const std::string& key, FileKind kind) {
  return store.read_all(key).and_then([&](const Buffer& bytes) -> Result<T> {
    Result<T> value = unwrap<T>(kind, bytes.span());
    return value ? value : fail(Code::kCorrupt, "{}: {}", key, value.error().message);
  });
}

template <class T>
Result<std::optional<T>> unless_absent(Result<T> value) {
  if (!value && value.error().code == Code::kNotFound) return std::nullopt;
  if (!value) return fail(value.error());
  return std::move(*value);
}

std::string begun_key(const RunId& source, uint32_t length, uint64_t window) {
  return receipt_key(source, length, window) + ".begun";
}

}  // namespace

Result<WindowsHomes> read_windows_homes(Store& store, const RunId& source) {
  const std::string folder = windows_folder(source);
  const Result<std::vector<StoreEntry>> entries = store.list(folder);
  if (!entries) return fail(entries.error());
  WindowsHomes homes;
  for (const StoreEntry& entry : *entries) {
    const uint64_t length = layout::number_in(entry.name.substr(0, entry.name.find('-'))).value_or(0);
    if (entry.is_folder || length == 0 || length > kDerivedSeries) continue;
    auto home = read_windows_file<WindowsHome>(store, folder + '/' + entry.name, FileKind::kWindowsHome);
    if (!home) return fail(home.error());
    homes[length].push_back(std::move(*home));
  }
  return homes;
}

Result<> note_windows_home(Store& store, uint32_t length, const WindowsHome& home) {
  return store.put(receipt_folder(home.source, length) + '-' + note_name(home.source),
                   {wrap(FileKind::kWindowsHome, home)});
}

Result<std::optional<WindowReceipt>> read_receipt(Store& store, const RunId& source, uint32_t length,
                                                  uint64_t window) {
  return unless_absent(
      read_windows_file<WindowReceipt>(store, receipt_key(source, length, window), FileKind::kWindowReceipt));
}

Result<std::optional<WindowsHome>> read_begun(Store& store, const RunId& source, uint32_t length,
                                              uint64_t window) {
  return unless_absent(
      read_windows_file<WindowsHome>(store, begun_key(source, length, window), FileKind::kWindowsHome));
}

Result<> note_begun(Store& store, uint32_t length, uint64_t window, const WindowsHome& begun) {
  return store.put(begun_key(begun.source, length, window), {wrap(FileKind::kWindowsHome, begun)});
}

Result<> write_receipt(Store& store, const RunId& source, uint32_t length, uint64_t window,
                       const WindowReceipt& receipt) {
  return store.create(receipt_key(source, length, window), {wrap(FileKind::kWindowReceipt, receipt)})
      .and_then([&](bool /*is_first*/) { return store.remove(begun_key(source, length, window)); });
}

Result<uint64_t> count_receipted(Store& store, const RunId& source, uint32_t length) {
  return list_numbered(store, receipt_folder(source, length)).map([](const auto& sizes) -> uint64_t {
    return sizes.empty() ? 0 : sizes.rbegin()->first + 1;
  });
}

Result<> remove_receipts_from(Store& store, const RunId& source, uint32_t length, uint64_t window) {
  return list_numbered(store, receipt_folder(source, length)).and_then([&](const auto& sizes) {
    Result<> done;
    for (auto each = sizes.lower_bound(window); done && each != sizes.end(); ++each)
      done = store.remove(receipt_key(source, length, each->first));
    return done;
  });
}

Result<std::vector<std::string>> receipt_folders(Store& store, const RunId& source) {
  return store.list(windows_folder(source)).map([&](const std::vector<StoreEntry>& entries) {
    std::vector<std::string> folders;
    for (const StoreEntry& entry : entries) {
      if (const auto length = layout::number_in(entry.name))
        folders.push_back(receipt_folder(source, *length));
    }
    return folders;
  });
}

// Either of its names may have been cut, or have got a suffix.
Result<std::optional<RunId>> find_source_of_windows(Store& store, const RunId& windows) {
  const uint32_t length = length_of_windows(windows.name);
  Result<std::optional<RunId>> source;
  const auto try_run = [&](const RunId& name) {
    const Result<RunId> run = identify_run(store, name);
    if (!run) source = fail(run.error());
    if (run && are_windows_of(windows, *run, length)) source = *run;
  };
  const auto search = [&](const std::string& folder, const auto& try_name) {
    if (!source || *source) return;
    const Result<std::vector<StoreEntry>> entries = store.list(folder);
    if (!entries) source = fail(entries.error());
    for (size_t at = 0; source && !*source && at < entries->size(); ++at) {
      if (const auto name = layout::unescape((*entries)[at].name)) try_name(*name);
    }
  };
  try_run({source_of_windows(windows.name), without_uid_in_name(windows).run});
  search("", [&](const std::string& name) {
    if (name_of_windows(name, length) == windows.name)
      search(layout::name_folder(name), [&](const std::string& run) { try_run({name, run}); });
  });
  return source;
}

Result<std::optional<RunId>> find_origin_of_windows(Store& store, const RunId& windows) {
  Result<std::optional<RunId>> source = find_source_of_windows(store, windows);
  if (!source || !*source || length_of_windows((*source)->name) != kDerivedSeries) return source;
  return find_source_of_windows(store, **source).map([&](const std::optional<RunId>& origin) {
    return origin ? origin : *source;
  });
}

Result<bool> has_window_due(Store& store, const RunId& source, const Declaration& windows) {
  const std::vector<int64_t>& first = windows.attributes.at(kFirstWindowAttribute).integers;
  return count_published(store, windows.id).and_then([&](StepIndex published) {
    const uint64_t next = (first.empty() ? 0 : first.front()) + published;
    return has_file(store, layout::manifest(
                               source, (next + 1) * steps_in_window(length_of_windows(windows.id.name)) - 1));
  });
}

Result<> check_no_former_windows(Store& store, const std::string& name, const std::string& user) {
  const Result<std::vector<StoreEntry>> entries =
      has_file(store, layout::owner(name)).and_then([&](bool is_taken) {
        return is_taken ? std::vector<StoreEntry>() : store.list("");
      });
  if (!entries) return fail(entries.error());
  for (const StoreEntry& entry : *entries) {
    const std::string other = layout::unescape(entry.name).value_or("");
    if (other != name_of_windows(name, length_of_windows(other))) continue;
    const Result<std::string> owner = read_owner(store, other);
    if (!owner && !is_damage(owner.error())) return fail(owner.error());
    if (owner.value_or(user) == user) continue;
    return fail(Code::kDenied, "the name '{}' is not free, since the store still has another user's '{}'",
                name, other);
  }
  return {};
}

}  // namespace tp
