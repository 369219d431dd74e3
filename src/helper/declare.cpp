#include "helper/declare.hpp"

#include "format/envelope.hpp"
#include "node/directory.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

// What the file holds once this call has made sure that there is one.
template <class T>
Result<T> first_of(Store& store, const std::string& key, FileKind kind, const T& mine) {
  const Result<bool> created = store.create(key, {wrap(kind, mine)});
  if (!created) return fail(created.error());
  if (*created) return mine;
  return store.read_all(key).and_then([&](const Buffer& bytes) { return unwrap<T>(kind, bytes.span()); });
}

}  // namespace

Result<Declared> declare_in_store(Store& store, const Declaration& declaration, const Principal& who) {
  const RunId& id = declaration.id;
  const Result<std::string> owner = first_of(store, layout::owner(id.name), FileKind::kOwner, who.user);
  if (!owner) return fail(owner.error());
  if (const Result<> allowed = check_owner(id.name, *owner, who); !allowed) return fail(allowed.error());

  // Runs' folders are never removed, so their count only grows.
  const Result<std::vector<StoreEntry>> runs = store.list(layout::name_folder(id.name));
  if (!runs) return fail(runs.error());
  const RunInfo mine{declaration, *owner,
                     static_cast<uint64_t>(std::ranges::count_if(*runs, &StoreEntry::is_folder))};
  Result<RunInfo> info = first_of(store, layout::declaration(id), FileKind::kRunInfo, mine);
  if (!info) return fail(info.error());

  const Result<Buffer> marker = store.read_all(layout::closed(id));
  if (!marker && marker.error().code != Code::kNotFound) return fail(marker.error());
  return Declared{std::move(*info), marker.has_value()};
}

}  // namespace tp
