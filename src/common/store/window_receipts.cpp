#include "common/store/window_receipts.hpp"

#include "common/format/layout.hpp"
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

}  // namespace tp
