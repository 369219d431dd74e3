#include "common/store/run_folder.hpp"

#include "common/format/layout.hpp"
#include "common/store/declarations.hpp"
#include "common/store/held_folder.hpp"
#include "common/store/keys.hpp"

namespace tp {

RunFolder::RunFolder(Store& store, RunId run)
    : store_(store), run_(std::move(run)), folder_(layout::declaration_folder(run_)) {}

// A name alone stands for whichever run has it.
bool RunFolder::guards(const std::string& key) const {
  return run_.uid != RunUid::kUnknown && is_within(folder_, key);
}

Result<> RunFolder::check() {
  if (run_.uid == RunUid::kUnknown) return {};
  return check_declaration(store_, run_, declaration_).map([this](uint64_t found) { declaration_ = found; });
}

// `call` is told whether the folder is held.
template <class Call>
std::invoke_result_t<Call, bool> RunFolder::holding(const Call& call) {
  const Result<bool> can_hold = is_folder_store(store_);
  if (!can_hold) return fail(can_hold.error());
  if (!*can_hold) return call(false);
  const HeldFolder held(folder_);
  return call(true);
}

template <class Act>
std::invoke_result_t<Act> RunFolder::change(const std::string& key, const Act& act) {
  if (!guards(key)) return act();
  return holding([&](bool /*is_held*/) { return check().and_then(act); });
}

// `is_own` says whether an answer can only be from this run's files.
template <class Look, class IsOwn>
std::invoke_result_t<Look> RunFolder::look(const std::string& key, const Look& call, const IsOwn& is_own) {
  if (!guards(key)) return call();
  return holding([&](bool /*is_held*/) {
    auto found = call();
    if (found ? is_own(*found) : found.error().code != Code::kNotFound) return found;
    return check().and_then([&] { return std::move(found); });
  });
}

Result<> RunFolder::write(const std::string& key, const std::function<Result<>()>& act) {
  const Result<> written = change(key, act);
  if (!guards(key) || (!written && is_removal(written.error()))) return written;
  // A write also fails when its folder is deleted under it.
  const Result<> there = check();
  return written || (!there && is_removal(there.error())) ? there : written;
}

Result<> RunFolder::put(const std::string& key, const Buffers& contents) {
  return write(key, [&] { return store_.put(key, contents); });
}

Result<> RunFolder::put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) {
  return write(key, [&] { return store_.put_leaving(key, contents, free_bytes); });
}

Result<bool> RunFolder::create(const std::string& key, const Buffers& contents) {
  bool created = false;
  return write(key, [&] { return store_.create(key, contents).map([&](bool won) { created = won; }); })
      .map([&] { return created; });
}

Result<std::optional<Buffer>> RunFolder::agree(const std::string& key, const Buffer& mine) {
  Result<std::optional<Buffer>> agreed = store_.agree(key, mine);
  const Result<> there = guards(key) ? check() : Result<>();
  if (!there && is_removal(there.error())) std::ignore = store_.end_agreement(key);
  return there.and_then([&] { return std::move(agreed); });
}

Result<bool> RunFolder::create_agreed(const std::string& key, const Buffers& contents) {
  const auto create = [&] { return store_.create_agreed(key, contents); };
  if (!guards(key)) return create();
  return holding([&](bool is_held) { return is_held ? check().and_then(create) : create(); });
}

// No two files of steps have one name.
Result<Buffer> RunFolder::read(const std::string& key, uint64_t offset, uint64_t size) {
  return look(
      key, [&] { return store_.read(key, offset, size); },
      [&](const Buffer& /*bytes*/) {
        return run_.uid.has_own_folder() || is_within(layout::steps_folder(run_), key) ||
               (is_nested(run_.uid) && is_within(layout::run_folder(run_), key));
      });
}

Result<std::vector<StoreEntry>> RunFolder::list(const std::string& folder) {
  return look(
      folder, [&] { return store_.list(folder); },
      [&](const std::vector<StoreEntry>& entries) {
        return run_.uid.has_own_folder() && folder == folder_ &&
               std::ranges::count(entries, "declaration", &StoreEntry::name) > 0;
      });
}

Result<> RunFolder::remove(const std::string& key) {
  return change(key, [&] { return store_.remove(key); });
}

// It proves something only of files that the caller has seen, and those cannot be a namesake's.
Result<> RunFolder::sync(const std::string& folder) {
  const auto sync = [&] { return store_.sync(folder); };
  if (!guards(folder)) return sync();
  return holding([&](bool is_held) { return is_held ? check().and_then(sync) : sync(); });
}

}  // namespace tp
