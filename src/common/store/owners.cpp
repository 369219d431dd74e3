#include "common/store/owners.hpp"

#include "common/format/layout.hpp"
#include "common/format/over_time.hpp"
#include "common/store/accounts.hpp"
#include "common/store/keys.hpp"
#include "common/store/marks.hpp"
#include "common/store/results.hpp"
#include "common/store/shards.hpp"
#include "common/store/store_root.hpp"

namespace tp {
namespace {

// A shard that is a folder.
struct FolderShard {
  Store* store = nullptr;
  Descriptor root;
  std::string path;  // Of the simulation's folder.
  bool is_marked = false;
};

// Calls `work` unless the store is a bucket.
template <class Work>
std::invoke_result_t<Work, FolderShard&> on_folder(Store& part, const std::string& name, const Work& work) {
  const std::string folder = layout::name_folder(name);
  const Result<StoreRoot*> root = part.root();
  if (!root) return fail(root.error());
  if (*root == nullptr) return {};
  Result<Descriptor> opened = (*root)->open_to_write();
  if (!opened) return fail(opened.error());
  const std::string path = (*root)->path() / folder;
  const SystemResult<bool> is_marked = is_marked_private(*opened, folder);
  if (!is_marked)
    return fail(Code::kUnavailable, "cannot tell whether {} is private: {}", path,
                is_marked.error().message());
  FolderShard shard{&part, std::move(*opened), path, *is_marked};
  return work(shard);
}

// One that fails does not keep the work from the others.
Result<ShutOut> on_all_folders(Store& store, const std::string& name,
                               const std::function<Result<ShutOut>(FolderShard&)>& work) {
  Result<ShutOut> all = ShutOut();
  for (Store* part : store.parts()) {
    Result<ShutOut> done = on_folder(*part, name, work);
    if (!done) all = done;
    if (all) all->merge(*done);
  }
  return all;
}

Result<> set_private_mark(FolderShard& shard, const std::string& name, bool wanted) {
  if (std::exchange(shard.is_marked, wanted) == wanted) return {};
  return wanted ? shard.store->put(private_mark(layout::name_folder(name)), {})
                : remove_mark(*shard.store, kPrivateMarks, name);
}

Result<> admit_on(const FolderShard& shard, const std::string& folder, const Admitted& admitted,
                  ShutOut& shut_out) {
  // A folder goes with its last file, and its access list with it.
  const std::string keeper = folder + "/.keep";
  const auto keep = [&] {
    return identity_of(shard.root, keeper) ? Result<>() : shard.store->put(keeper, {});
  };
  // In a folder that was there before its mark, and so is open, that file must not pass for finished work.
  if (Result<> made = admits_anyone(shard.root, folder) ? Result<>() : keep(); !made) return made;
  const SystemResult<> set = admit_only(shard.root, folder, admitted);
  if (set) return keep();
  const std::string why =
      set.error().value() == EOPNOTSUPP ? "its file system has no POSIX access lists" : set.error().message();
  if (admits_anyone(shard.root, folder))
    return fail(Code::kUnavailable, "cannot set who may read {}: {}", shard.path, why);
  shut_out.insert(fmt::format("Only the operator can read {}: {}", shard.path, why));
  return keep();
}

bool has_its_readers(const std::string& folder, const FolderShard& shard) {
  return shard.is_marked && admits_anyone(shard.root, folder) && identity_of(shard.root, folder + "/.keep");
}

Result<ShutOut> admit_readers(const FolderShard& shard, const std::string& name, const std::string& owner,
                              const std::set<std::string>& readers) {
  Admitted admitted;
  ShutOut shut_out;
  Result<> known;
  const auto note = [&](std::string_view who, const Result<>& added) {
    if (!added && added.error().code != Code::kNotFound) known = added;
    if (!added)
      shut_out.insert(fmt::format("{} of '{}' cannot read it: {}", who, name, added.error().message));
  };
  note("The owner", add_user_account(owner, admitted));
  for (const std::string& reader : readers) note("A reader", add_account(reader, admitted));
  // A new simulation need not wait for the accounts, but nobody may lose access because a look-up failed.
  if (!known && has_its_readers(layout::name_folder(name), shard)) return fail(known.error());
  return admit_on(shard, layout::name_folder(name), admitted, shut_out).map([&] { return shut_out; });
}

// Of calls that race, the last to set a list then finds that it was the newest, or sets it again.
Result<ShutOut> make_private_on(Store& store, FolderShard& shard, const std::string& name,
                                const std::string& owner) {
  constexpr int kMostRounds = 100;
  if (const Result<> marked = set_private_mark(shard, name, true); !marked) return fail(marked.error());
  std::optional<std::set<std::string>> admitted;
  Result<ShutOut> shut_out;
  for (int round = 0; round < kMostRounds; ++round) {
    const Result<std::set<std::string>> readers = named_readers(store, name, owner);
    if (!readers) return fail(readers.error());
    if (std::exchange(admitted, *readers) == *readers) return shut_out;
    shut_out = admit_readers(shard, name, owner, *readers);
    if (!shut_out) return shut_out;
  }
  return fail(Code::kUnavailable, "the readers of '{}' keep changing", name);
}

// The mark is that of a user who asked for the name too late, or had it before its folder was moved away.
Result<ShutOut> make_common(FolderShard& shard, const std::string& name) {
  const std::string folder = layout::name_folder(name);
  if (const Result<> unmarked = set_private_mark(shard, name, false); !unmarked)
    return fail(unmarked.error());
  if (!awaits_its_readers(shard.root, folder)) return ShutOut();
  if (const SystemResult<> opened = give_usual_mode(shard.root, folder); !opened)
    return fail(Code::kUnavailable, "cannot set who may read {}: {}", shard.path, opened.error().message());
  return ShutOut();
}

// Only the owner's file decides. Whoever wrote it may still be on the way to this point, or have died on it.
Result<ShutOut> follow_owner(Store& store, FolderShard& shard, const std::string& name,
                             const std::string& owner) {
  if (owner.empty()) return make_common(shard, name);
  return has_its_readers(layout::name_folder(name), shard) ? ShutOut()
                                                           : make_private_on(store, shard, name, owner);
}

// What must hold before `user` may be written as the owner.
Result<> prepare_claim(Store& store, const std::string& name, const std::string& user, Claimant claimant) {
  if (claimant == Claimant::kWriter && is_name_of_windows(name)) {
    const Result<bool> is_taken = has_file(store, layout::owner(name));
    if (is_taken != false) return is_taken.map([](bool /*it_is*/) {});
    return fail(
        Code::kInvalid,
        "a name that ends as '{}' does is kept for the pool's statistics over steps and derived fields",
        name);
  }
  return on_folder(*store.parts().front(), name, [&](FolderShard& catalog) -> Result<> {
    if (user.empty() || catalog.is_marked) return {};
    return has_file(store, layout::owner(name)).and_then([&](bool is_taken) {
      return is_taken ? Result<>() : set_private_mark(catalog, name, true);
    });
  });
}

}  // namespace

Result<std::string> read_owner(Store& store, const std::string& name) {
  return store.read_all(layout::owner(name)).and_then([](const Buffer& bytes) {
    return unwrap<std::string>(FileKind::kOwner, bytes.span());
  });
}

Result<Ownership> take_name(Store& store, const std::string& name, const std::string& user,
                            Claimant claimant) {
  const Result<std::string> owner = prepare_claim(store, name, user, claimant).and_then([&] {
    return first_of(store, layout::owner(name), FileKind::kOwner, user);
  });
  if (!owner) return fail(owner.error());
  const auto follow = [&](FolderShard& catalog) { return follow_owner(store, catalog, name, *owner); };
  return on_folder(*store.parts().front(), name, follow).map([&](ShutOut&& shut_out) {
    return Ownership{*owner, std::move(shut_out)};
  });
}

// The name may have had another owner, so the list is set anew for each run. If the owner's file is away with
// its folder, a new folder admits nobody.
Result<> follow_owner_on_shard(Store& catalog, Store& shard, const std::string& key) {
  const std::optional<std::string> name = layout::unescape(top_folder(key));
  if (!name) return {};
  return on_folder(shard, *name, [&](FolderShard& folder) -> Result<> {
    if (identity_of(folder.root, folder_of(folder_of(key)))) return {};
    const Result<std::string> owner = read_owner(catalog, *name);
    if (!owner) return is_damage(owner.error()) ? set_private_mark(folder, *name, true) : fail(owner.error());
    return (owner->empty() ? make_common(folder, *name) : make_private_on(catalog, folder, *name, *owner))
        .map([](const ShutOut& /*told_by_the_catalog*/) {});
  });
}

Result<ShutOut> mend_access(Store& store) {
  if (std::ranges::all_of(store.parts(), [](Store* part) { return part->root() == nullptr; }))
    return ShutOut();
  const Result<std::vector<StoreEntry>> folders = store.list("");
  if (!folders) return fail(folders.error());
  Result<ShutOut> all = ShutOut();
  for (const StoreEntry& folder : *folders) {
    const std::string name = layout::unescape(folder.name).value_or("");
    if (name.empty() || !folder.is_folder) continue;
    const Result<std::string> owner = read_owner(store, name);
    if (!owner && (owner.error().code == Code::kNotFound || owner.error().code == Code::kCorrupt)) continue;
    const auto follow = [&](FolderShard& shard) { return follow_owner(store, shard, name, *owner); };
    Result<ShutOut> mended = owner ? on_all_folders(store, name, follow) : fail(owner.error());
    if (!mended) all = mended;
    if (all) all->merge(*mended);
  }
  return all;
}

std::string readers_of_simulation(const std::string& name) { return layout::name_folder(name) + "/.readers"; }

std::string readers_of_user(const std::string& user) { return ".readers/" + layout::escape(user); }

std::string source_of_windows(const std::string& name) {
  return is_name_of_windows(name) && name.rfind('.') > 0 ? name.substr(0, name.rfind('.')) : name;
}

Result<std::set<std::string>> named_readers(Store& store, const std::string& name, const std::string& owner) {
  std::vector<std::string> folders{readers_of_simulation(name), readers_of_user(owner)};
  for (std::string source = name; source_of_windows(source) != source;) {
    source = source_of_windows(source);
    const Result<std::string> sources = read_owner(store, source);
    if (!sources && !is_damage(sources.error())) return fail(sources.error());
    if (sources == owner) folders.push_back(readers_of_simulation(source));
  }
  std::set<std::string> readers;
  for (const std::string& folder : folders) {
    Result<std::set<std::string>> more = read_marks(store, folder);
    if (!more) return more;
    readers.merge(*more);
  }
  return readers;
}

Result<ShutOut> make_private(Store& store, const std::string& name, const std::string& owner) {
  return read_shards(store).and_then([&](const auto& /*with_any_added*/) {
    return on_all_folders(store, name,
                          [&](FolderShard& shard) { return make_private_on(store, shard, name, owner); });
  });
}

}  // namespace tp
