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

}  // namespace

Result<WindowsHomes> read_windows_homes(Store& store, const RunId& source) {
  const std::string folder = windows_folder(source);
  const Result<std::vector<StoreEntry>> entries = store.list(folder);
  if (!entries) return fail(entries.error());
  WindowsHomes homes;
  for (const StoreEntry& entry : *entries) {
    const uint64_t length = layout::number_in(entry.name.substr(0, entry.name.find('-'))).value_or(0);
    if (entry.is_folder || length == 0 || length > kMaxWindowSteps) continue;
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
  auto receipt =
      read_windows_file<WindowReceipt>(store, receipt_key(source, length, window), FileKind::kWindowReceipt);
  if (!receipt && receipt.error().code == Code::kNotFound) return std::nullopt;
  if (!receipt) return fail(receipt.error());
  return std::move(*receipt);
}

Result<> write_receipt(Store& store, const RunId& source, uint32_t length, uint64_t window,
                       const WindowReceipt& receipt) {
  return store.create(receipt_key(source, length, window), {wrap(FileKind::kWindowReceipt, receipt)})
      .map([](bool /*is_first*/) {});
}

Result<uint64_t> count_receipted(Store& store, const RunId& source, uint32_t length) {
  return list_numbered(store, receipt_folder(source, length)).map([](const auto& sizes) -> uint64_t {
    return sizes.empty() ? 0 : sizes.rbegin()->first + 1;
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
  const auto length = static_cast<uint32_t>(
      std::strtoul(&windows.name[windows.name.find_last_not_of("0123456789") + 1], nullptr, 10));
  Result<std::optional<RunId>> source;
  const auto try_run = [&](const RunId& name) {
    const Result<RunId> run = identify_run(store, name);
    if (!run) source = fail(run.error());
    if (run && comes_from(windows.uid, id_of_windows(*run, length).uid)) source = *run;
  };
  const auto search = [&](const std::string& folder, const auto& try_name) {
    if (!source || *source) return;
    const Result<std::vector<StoreEntry>> entries = store.list(folder);
    if (!entries) source = fail(entries.error());
    for (size_t at = 0; source && !*source && at < entries->size(); ++at) {
      if (const auto name = layout::unescape((*entries)[at].name)) try_name(*name);
    }
  };
  try_run({source_of_windows(windows.name), windows.run});
  search("", [&](const std::string& name) {
    if (name_of_windows(name, length) == windows.name)
      search(layout::name_folder(name), [&](const std::string& run) { try_run({name, run}); });
  });
  return source;
}

}  // namespace tp
