#include "publish/assembler.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "format/labels.hpp"
#include "ledger/chain.hpp"
#include "ledger/roster_survey.hpp"
#include "node/tidy.hpp"
#include "publish/collector.hpp"
#include "publish/holder_census.hpp"
#include "store/results.hpp"
#include "store/run_files.hpp"

namespace tp {
namespace {

constexpr Duration kSweepDelay = 30s;
constexpr int kMostSweeps = 10;
constexpr uint32_t kMostAnalysisTries = 4;
constexpr Duration kSlow = 1s;
constexpr Duration kLongestWrite = 2s;  // That a drain waits for.
constexpr size_t kMostAtFault = 4096;   // The list goes into every poll of the ledger, and into etcd.

struct Draft {
  Manifest manifest;
  std::string remark;
  std::optional<TilingFault> fault;
};

// Too long for the event loop in a wide step, as is freeing its input. So the worker takes that over.
Draft draft_manifest(Store& /*store*/, const RunRef& run, StepIndex step,
                     const std::shared_ptr<Collection>& collection) {
  const auto records = std::move(collection->records);
  Draft draft{build_manifest(run->declaration, step, records),
              describe_label_clash(run->declaration, records)};
  draft.fault = check_tiling(run->declaration, draft.manifest);
  return draft;
}

StepProblem problem_of(std::string message, std::vector<Slot> at_fault, bool permanent = false) {
  at_fault.resize(std::min(at_fault.size(), kMostAtFault));
  return {std::move(message), std::move(at_fault), permanent};
}

Result<> check_in_store(Store& store, const RunId& run) {
  return is_in_store(store, run).and_then([&](bool is_there) {
    return is_there ? Result<>() : fail(removed_error(run));
  });
}

// A namesake's manifest must not pass for this run's.
Result<bool> find_published(Store& store, const StepName& step) {
  return check_in_store(store, step.run).and_then([&] { return tidy_if_published(store, step); });
}

// True if this call created the manifest. It tidies up even if it has lost, since by then its ledger may have
// moved, and nobody may wait for it.
Result<bool> create_manifest(Store& store, const StepName& step, const Manifest& manifest,
                             const std::shared_ptr<bool>& /*in_progress*/) {
  const Buffers bytes{encode_manifest(manifest)};
  if (!manifest.files.empty()) {  // A pack may be listed before its writer has synced the folder.
    const Result<> ready = store.sync(layout::step_folder(step.run, step.step));
    if (!ready) return fail(ready.error());
  }
  if (const Result<> there = check_in_store(store, step.run); !there) return fail(there.error());
  const std::string key = layout::manifest(step.run, step.step);
  Result<bool> created = store.create_under(layout::declaration(step.run), key, bytes);
  // A run that has only lost its declaration goes on.
  if (!created && created.error().code == Code::kNotFound && is_in_store(store, step.run).value_or(false))
    created = store.create(key, bytes);
  if (!created) return created;
  if (const Result<> kept = withdraw_from_namesake(store, step.run, key, bytes.front()); !kept)
    return fail(kept.error());
  if (!*created) return tidy_if_published(store, step).map([](bool /*published*/) { return false; });
  return remove_all_but(store, step, manifest.files).map([] { return true; });
}

Publication without_records(const Declaration& declaration, StepIndex step, Collection collection) {
  std::ranges::sort(collection.unheard);  // A message that changes is logged again.
  const std::string blocks = fmt::format(
      "{}{}", describe_block(declaration, step, collection.missing.front()),
      collection.missing.size() > 1 ? fmt::format(" and {} more", collection.missing.size() - 1) : "");
  if (collection.unheard.empty()) {
    return {Publication::Kind::kLostBlocks,
            problem_of(fmt::format("lost: no copy is left of {}; sending again repairs this", blocks),
                       std::move(collection.missing))};
  }
  if (collection.unheard.front().starts_with(kUnlistedPrefix)) {
    return {
        Publication::Kind::kWaiting,
        problem_of(fmt::format("waiting for {}: its holders have not been started since etcd was restored. "
                               "Start every helper that has a folder, or else send again, or forget {}",
                               blocks, fmt::join(collection.unheard, ", ")),
                   std::move(collection.missing))};
  }
  return {
      Publication::Kind::kWaiting,
      problem_of(fmt::format("waiting for {}: no copy is in the store, and these helpers cannot flush: {}",
                             blocks, fmt::join(collection.unheard, ", ")),
                 std::move(collection.missing))};
}

}  // namespace

Assembler::Assembler(Node& node, Analyst& analyst, size_t least_early_flush)
    : node_(node), analyst_(analyst), flusher_(node, least_early_flush) {
  serve_holder_census(node_);
}

bool Assembler::is_writing() const {
  return writes_.use_count() > 1 && node_.loop.now() < last_write_ + kLongestWrite;
}

Task<Result<Publication>> Assembler::publish(RunRef run, StepIndex step, std::vector<Vote> votes) {
  const RunId id = run->declaration.id;
  Result<Publication> outcome = co_await attempt(run, step, std::move(votes));
  const bool is_over = outcome && outcome->visible();
  std::erase_if(failed_analyses_, [&](const auto& item) {
    const StepName& failed = item.first;
    return failed.run == id ? is_over || failed.step != step : !node_.directory.run(failed.run);
  });
  co_return outcome;
}

Task<Result<Publication>> Assembler::attempt(RunRef run, StepIndex step, std::vector<Vote> votes) {
  const StepName name{run->declaration.id, step};
  Result<bool> published = co_await node_.in_store(Lane::kControl, find_published, name);
  if (!published) co_return fail(published.error());
  if (!*published) {
    Result<Publication> publication = co_await assemble(run, name, std::move(votes));
    if (publication && publication->kind == Publication::Kind::kByThisHelper) {
      node_.count("steps_published");
      co_return publication;
    }
    // Whatever stopped this assembler may have been a rival's work.
    published = co_await node_.in_store(Lane::kControl, tidy_if_published, name);
    if (!published.value_or(false)) {
      if (publication && publication->visible())
        co_return fail(Code::kUnavailable, "cannot read the manifest back");
      co_return publication;
    }
  }
  node_.count("step_published_by_another");
  co_return Publication{Publication::Kind::kByAnother};
}

Task<Result<Publication>> Assembler::assemble(RunRef run, StepName step, std::vector<Vote> votes) {
  const Declaration& declaration = run->declaration;
  const Instant began = node_.loop.now();
  Collector collector(node_, flusher_, declaration, step.step, votes);
  Result<Collection> collection = co_await collector.collect();
  if (!collection) co_return fail(collection.error());
  if (!collection->missing.empty()) {
    node_.count(collection->unheard.empty() ? "blocks_found_lost" : "step_waits_for_holder");
    co_return without_records(declaration, step.step, std::move(*collection));
  }
  const Instant collected = node_.loop.now();
  node_.count("blocks_flushed_at_publication", collection->asked_for);
  const size_t asked_for = collection->asked_for;
  Draft draft = co_await node_.in_store(Lane::kControl, draft_manifest, run, step.step,
                                        std::make_shared<Collection>(std::move(*collection)));
  auto& [manifest, remark, fault] = draft;
  if (fault) {
    node_.count("step_badly_tiled");
    co_return Publication{Publication::Kind::kBadTiling,
                          problem_of(std::move(fault->message), std::move(fault->slots), true)};
  }
  if (!remark.empty()) {
    const StepRemark dispute{step.step, remark};
    const Result<> recorded = co_await record_remark(node_, run, dispute);
    if (!recorded) co_return fail(recorded.error());
  }
  const bool is_last_try = failed_analyses_[step] + 1 >= kMostAnalysisTries;
  const Result<> analysed = co_await analyst_.analyse(declaration, manifest, is_last_try);
  if (!analysed) ++failed_analyses_[step];
  if (!analysed) co_return fail(analysed.error());
  manifest.published_unix_ms = node_.loop.unix_ms();
  scope_.spawn(sweep_later(step));  // Even a create that fails may have taken effect.
  const Instant writing = last_write_ = node_.loop.now();
  const Result<bool> created =
      co_await node_.in_store(Lane::kControl, create_manifest, step, std::move(manifest), writes_);
  if (!created) co_return fail(created.error());
  if (const Instant now = node_.loop.now(); now - began > kSlow) {
    spdlog::info(
        "step {} of {} was slow to publish: {} ms for packs, with {} of {} blocks to flush, and {} ms for "
        "analyses and the manifest",
        declaration.step_number(step.step), to_string(step.run), to_ms(collected - began), asked_for,
        votes.size(), to_ms(now - collected));
  }
  if (!remark.empty())
    spdlog::warn("in step {} of {}, {}", declaration.step_number(step.step), to_string(step.run), remark);
  co_return Publication{*created ? Publication::Kind::kByThisHelper : Publication::Kind::kByAnother,
                        {},
                        node_.loop.now() - writing};
}

// Catches the file of a late writer that died before it could look for the manifest.
Task<> Assembler::sweep_later(StepName step) {
  for (int tries = 0; tries < kMostSweeps; ++tries) {
    co_await sleep(node_.loop, kSweepDelay);
    const Result<bool> swept = co_await node_.in_store(Lane::kControl, tidy_if_published, step);
    if (swept) break;
  }
}

}  // namespace tp
