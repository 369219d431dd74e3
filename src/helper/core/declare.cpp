#include "helper/core/declare.hpp"

#include <spdlog/spdlog.h>

#include "common/format/over_time.hpp"
#include "common/store/owners.hpp"
#include "common/store/results.hpp"
#include "common/store/run_order.hpp"
#include "common/store/upkeep_files.hpp"
#include "common/store/window_receipts.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/chain_store.hpp"
#include "helper/node/directory.hpp"

namespace tp {
namespace {

bool lacks_key(const NameSeen& seen, const std::string& key) {
  return std::ranges::count(seen.entries, key.substr(key.rfind('/') + 1), &StoreEntry::name) == 0;
}

// A writer's run would supersede them. Writers keep such a name that they took before there were windows.
Result<> check_no_windows(Store& store, const std::string& name) {
  if (!is_name_of_windows(name)) return {};
  return list_runs(store, name).and_then([&](const std::vector<RunInfo>& runs) -> Result<> {
    const auto has_windows = [](const RunInfo& run) {
      return run.declaration.attributes.contains(kFirstWindowAttribute);
    };
    if (std::ranges::none_of(runs, has_windows)) return {};
    return fail(Code::kInvalid, "'{}' is kept for the pool's statistics over steps", name);
  });
}

}  // namespace

Result<std::string> claim_name(Store& store, const std::string& name, const Principal& who) {
  if (const Result<> is_free = who.is_pool() ? Result<>() : check_no_former_windows(store, name, who.user);
      !is_free)
    return fail(is_free.error());
  const Result<Ownership> taken = take_name(store, name, who.user, Claimant::kWriter);
  if (!taken) return fail(taken.error());
  for (const std::string& why : taken->shut_out) spdlog::warn("{}", why);
  return check_owner(name, taken->owner, who).map([&] { return taken->owner; });
}

Result<NameSeen> look_at_name(Store& store, const RunId& id, const Principal& who, const PoolName& pool) {
  Result<std::vector<StoreEntry>> entries = store.list(layout::name_folder(id.name));
  if (!entries) return fail(entries.error());
  const NameSeen seen{.entries = std::move(*entries)};
  if (lacks_key(seen, layout::home_folder(id))) return seen;
  // Any other run's first opener may have died before its files were durable.
  Result<RunEntry> left = recall_run(store, id, pool);
  if (!left && left.error().code != Code::kNotFound) return fail(left.error());
  if (!left || (!left->closed() && left->ledger.number == 0)) return seen;
  return check_owner(id.name, left->owner, who).map([&] { return NameSeen{std::move(*left)}; });
}

Result<RunEntry> look_at_uid(Store& store, const RunId& id, const PoolName& pool) {
  Result<RunEntry> run = recall_run(store, id, pool);
  if (!run || run->closed() || run->ledger.number > 0) return run;
  return confirm_run_name(store, run->declaration.id).and_then([&] { return std::move(run); });
}

Result<RunInfo> draft_in_store(Store& store, const Declaration& declaration, const Principal& who,
                               const NameSeen& seen, int64_t unix_ms, const Result<>& may_be_new) {
  const RunId id = declaration.id.by_name();
  const bool is_new = lacks_key(seen, layout::home_folder(id));
  if (is_new && !may_be_new) return fail(may_be_new.error());

  const auto expect_run = [&] {
    store.expect_create(layout::pointer(id, 0));
    store.expect_create(ChainStore(store, declaration.id).link_key(1));
  };
  const bool is_free = lacks_key(seen, layout::owner(id.name)) && !is_name_of_windows(id.name);
  if (is_free) store.expect_create(layout::owner(id.name));
  if (is_new && is_free) expect_run();
  Result<std::string> owner;
  Result<uint64_t> sequence;
  const Result<> claimed = store.overlap(2, [&](size_t index) -> Result<> {
    if (index == 1) {
      sequence = next_sequence(store, id, seen.entries);
      return {};
    }
    owner = claim_name(store, id.name, who);
    return owner.and_then([&](const std::string& /*user*/) { return check_no_windows(store, id.name); })
        .map([&] {
          if (is_new && !is_free)
            expect_run();  // No run is begun under a name that is known to be another's.
        });
  });
  if (!claimed) return fail(claimed.error());
  if (!sequence) return fail(sequence.error());
  // The clock puts it after runs that have been moved out of the store, and tells it from one of its name.
  const RunInfo mine{declaration, *owner, std::max(*sequence, static_cast<uint64_t>(unix_ms))};
  return is_new ? write_declaration(store, mine) : find_or_write_declaration(store, mine);
}

Result<RunEntry> declare_in_store(Store& store, const RunInfo& draft, RunUid drawn, const NameSeen& seen) {
  const RunId& id = draft.declaration.id;
  const bool is_new = lacks_key(seen, layout::home_folder(id));
  Result<RunInfo> info = id.uid == drawn ? claim_run_name(store, draft, is_new) : draft;
  if (!info) return fail(info.error());
  if (const Result<> noted = enlist_if_asked(store, *info); !noted) return fail(noted.error());
  // If another has declared it meanwhile and gone on, the create of its first link shows that.
  return entry_of(std::move(*info), {});
}

}  // namespace tp
