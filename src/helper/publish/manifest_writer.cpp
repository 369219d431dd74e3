#include "helper/publish/manifest_writer.hpp"

#include "common/async/side_by_side.hpp"
#include "common/format/layout.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "common/store/upkeep_files.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/node/tidy.hpp"

namespace tp {
namespace {

constexpr Duration kSweepDelay = 30s;
constexpr int kMostSweeps = 10;
constexpr Duration kLongestWrite = 1s;  // That a drain waits for.
// Agreeing takes six requests, and a create one. With more, a manifest's time would only be further off.
constexpr StepIndex kMostAgreedAhead = 7;
constexpr int64_t kMostEarlyDateMs = 3000;
constexpr Duration kShownLately = 500ms;
constexpr size_t kShardsTidiedAtOnce = 4;

struct EncodedManifest {
  std::optional<Buffer> bytes;  // Nothing if the step has a manifest already.
  // The files that they name, unless the bytes are those of another attempt.
  std::optional<std::vector<std::string>> files;
};

// It takes the draft over, since freeing a wide one would take too long on the loop.
EncodedManifest encode_draft(Store& /*store*/, const std::shared_ptr<Manifest>& draft) {
  Manifest manifest = std::move(*draft);
  Buffer bytes = encode_manifest(manifest);
  return {std::move(bytes), std::move(manifest.files)};
}

Result<EncodedManifest> agree_on_manifest(RunFolder& store, const StepName& step,
                                          const EncodedManifest& mine) {
  const std::string key = layout::manifest(step.run, step.step);
  const Result<std::optional<Buffer>> agreed = store.agree(key, *mine.bytes);
  if (!agreed) return fail(agreed.error());
  return *agreed && (*agreed)->text() == mine.bytes->text() ? mine : EncodedManifest{*agreed};
}

// So that a step which waited for the store loses none of its life. A full store must not stop it.
Result<> correct_date(RunFolder& store, const StepName& step, const Buffer& manifest, int64_t now) {
  const auto head = unwrap<std::tuple<StepIndex, StepLabel, int64_t>>(FileKind::kManifest, manifest.span());
  if (!head || now - std::get<2>(*head) <= kMostEarlyDateMs) return {};
  Result<> noted = note_late_date(store, step.run, step.step, now);
  return !noted && noted.error().code == Code::kNoSpace ? Result<>() : noted;
}

// True if this call created it.
Result<bool> create_manifest(RunFolder& store, const StepName& step, const std::optional<Buffer>& bytes) {
  return bytes ? store.create_agreed(layout::manifest(step.run, step.step), {*bytes}) : false;
}

Result<> tidy_after_create(RunFolder& store, const StepName& step, const EncodedManifest& encoded,
                           bool created, bool has_one_shard) {
  const std::string key = layout::manifest(step.run, step.step);
  const Result<> kept = encoded.bytes ? withdraw_if_removed(store, key, *encoded.bytes) : Result<>();
  std::ignore = store.end_agreement(key);  // What is left of it does no harm.
  if (!kept) return kept;
  if (created && encoded.files) {
    return store.overlap(has_one_shard ? 2 : 1, [&](size_t index) {
      if (index == 1) return remove_all_but(store, step, *encoded.files);
      std::ignore = mark_manifest(store, step.run, step.step);  // Or else the sweep does.
      return Result<>();
    });
  }
  return tidy_if_published(store, step).and_then([](bool is_whole) {
    return is_whole ? Result<>() : fail(Code::kUnavailable, "cannot read the manifest back");
  });
}

Result<> sweep_step(Store& store, const StepName& step) {
  return tidy_if_published(store, step).and_then([&](bool published) {
    return published ? store.end_agreement(layout::manifest(step.run, step.step)) : Result<>();
  });
}

auto first_unshown(const std::vector<std::string>& files, const ShardCalls::Shown& shown) {
  return std::ranges::find_if(files, [&](const std::string& file) { return !shown.files.contains(file); });
}

}  // namespace

Result<bool> find_published(Store& store, const StepName& step) {
  RunFolder folder(store, step.run);
  const Result<StepVerdict> verdict = folder.check().and_then([&] { return judge_and_tidy(folder, step); });
  if (verdict && verdict->kind == StepVerdict::Kind::kDamaged) {
    return fail(Code::kConflict,
                "the store is damaged: {}. The step's blocks are kept; remove {} to have them published",
                verdict->damage, layout::manifest(step.run, step.step));
  }
  return verdict.map(&StepVerdict::lets_copies_go);
}

Result<> check_predecessor(Store& store, const StepName& step) {
  const StepIndex before = step.step - 1;
  Result<bool> is_there = has_file(store, manifest_mark(step.run, before));
  if (is_there == false) is_there = has_step(store, step.run, before);
  if (is_there != false) return is_there.map([](bool /*it_is*/) {});
  return fail(
      Code::kConflict,
      "the store lacks the step before, which was published, so it may have gone back. This step's blocks "
      "are kept; put {} and its step's files back",
      layout::manifest(step.run, before));
}

struct ManifestWriter::Job {
  StepName step;
  std::shared_ptr<Manifest> manifest;
  Instant shown;
  PipelineRef pipeline;
  StageTimes times;
};

struct ManifestWriter::Sweep {
  StepName step;
  std::optional<std::vector<std::string>> kept;  // The files of its durable manifest, if on several shards.
  std::set<ShardId> tidy;
};

bool ManifestWriter::is_writing() const {
  return writes_ > 0 && node_.loop.now() < last_write_ + kLongestWrite;
}

Task<Result<ManifestWriter::Outcome>> ManifestWriter::write(StepName step, Manifest manifest, Instant shown,
                                                            PipelineRef pipeline, StageTimes& times) {
  const auto job = std::make_shared<Job>(Job{std::move(step), std::make_shared<Manifest>(std::move(manifest)),
                                             shown, std::move(pipeline), times});
  const Inbox<Result<Outcome>> done(node_.loop);
  scope_.spawn(see_through(job, done));
  Result<Outcome> outcome = co_await done;
  times = job->times;
  co_return outcome;
}

// It tidies up even if its ledger has moved meanwhile, and nobody waits for it.
Task<> ManifestWriter::see_through(std::shared_ptr<Job> job, Inbox<Result<Outcome>> done) {
  ++writes_;
  last_write_ = node_.loop.now();
  Result<Outcome> outcome = co_await create_in_turn(*job);
  --writes_;
  done.push(std::move(outcome));
}

Task<Result<ManifestWriter::Outcome>> ManifestWriter::create_in_turn(Job& job) {
  using Gate = PublishPipeline::Gate;
  const StepName& step = job.step;
  PublishPipeline& pipeline = *job.pipeline;
  const bool agrees_first = co_await node_.in_store(Lane::kPublish, &Store::agrees_first);
  job.times.mark(StageTimes::kManifest);

  co_await pipeline.reach(Gate::kVisible, step.step, agrees_first ? kMostAgreedAhead : 0);
  const Instant arrived = node_.loop.now();
  co_await ask_shards_ahead(job);
  const bool may_date = co_await pipeline.reach(Gate::kDated, step.step);
  if (!may_date) co_return Outcome::kDroppedOut;
  job.times.mark(StageTimes::kQueue);
  const Result<> answering = co_await check_shards(job, std::max(arrived, pipeline.last_dated()));
  if (!answering) co_return fail(answering.error());
  job.manifest->run = step.run.uid;
  const int64_t date = job.manifest->published_unix_ms = node_.date_unix_ms();
  pipeline.pass(Gate::kDated, step.step);
  const auto sweep = std::make_shared<Sweep>(Sweep{step});
  scope_.spawn(sweep_later(sweep));  // Even a write that fails may have taken effect.
  const EncodedManifest mine = co_await node_.in_store(Lane::kPublish, encode_draft, job.manifest);
  const Result<EncodedManifest> encoded =
      co_await node_.in_store(Lane::kPublish, in_folder_of(step.run, agree_on_manifest), step, mine);
  if (!encoded) co_return fail(encoded.error());
  job.times.mark(StageTimes::kManifest);

  const bool may_create = co_await pipeline.reach(Gate::kVisible, step.step);
  if (!may_create) {
    std::ignore = co_await node_.in_store(Lane::kPublish, sweep_step, step);  // A rival may have finished.
    co_return Outcome::kDroppedOut;
  }
  job.times.mark(StageTimes::kQueue);
  const Instant turn = last_write_ = node_.loop.now();
  const auto keep_date_true = [&]() -> Task<Result<>> {
    const int64_t now = node_.date_unix_ms();
    if (!encoded->bytes || (encoded->files && now - date <= kMostEarlyDateMs)) co_return Result<>();
    co_return co_await node_.in_store(Lane::kControl, in_folder_of(step.run, correct_date), step,
                                      *encoded->bytes, now);
  };
  Result<> dated;
  if (!encoded->files) dated = co_await keep_date_true();  // An attempt before an outage may have dated it.
  if (!dated) co_return fail(dated.error());
  // Not behind the work for later steps, which all wait for this.
  const Result<bool> created =
      co_await node_.in_store(Lane::kControl, in_folder_of(step.run, create_manifest), step, encoded->bytes);
  if (!created) co_return fail(created.error());
  job.times.mark(StageTimes::kManifest);
  // The rest overlaps, and waits for busy shards and threads as it would in any helper. To yield the lead for
  // that would only throw away the steps that are prepared.
  if (agrees_first) job.times.set_serial(node_.loop.now() - turn);
  if (*created) {
    pipeline.pass(Gate::kVisible, step.step);
    std::ignore = co_await keep_date_true();  // The create may have hung.
  }
  const bool has_one_shard = !shards_.has_several();
  const Result<> tidy = co_await node_.in_store(Lane::kPublish, in_folder_of(step.run, tidy_after_create),
                                                step, *encoded, *created, has_one_shard);
  if (!tidy) co_return fail(tidy.error());
  if (*created && encoded->files && !has_one_shard) {
    sweep->kept = encoded->files;
    scope_.spawn(tidy_now(sweep));
  }
  co_return *created ? Outcome::kCreated : Outcome::kWasThere;
}

bool ManifestWriter::must_ask_shards(const Job& job, Instant turn) const {
  return shards_.has_several() && !job.manifest->files.empty() && job.shown <= turn - kShownLately;
}

// If each step asked only in its turn, a run that is behind would publish one step for each round trip to its
// slowest shard, and might never catch up. So those that are next ask meanwhile. A failure is left to the
// turn.
Task<> ManifestWriter::ask_shards_ahead(Job& job) {
  constexpr auto kDated = PublishPipeline::Gate::kDated;
  PublishPipeline& pipeline = *job.pipeline;
  const std::vector<std::string>& files = job.manifest->files;
  while (pipeline.has(job.step.step) && pipeline.next_at(kDated) < job.step.step) {
    const StepIndex ahead = pipeline.next_at(kDated);
    if (must_ask_shards(job, node_.loop.now())) {
      const Result<ShardCalls::Shown> shown =
          co_await shards_.show(job.step, files, ShardCalls::Patience::kUntilLate);
      if (!shown || shown->doubt || first_unshown(files, *shown) != files.end()) {
        job.shown = Instant::min();
        break;
      }
      job.shown = shown->since;
    }
    co_await pipeline.reach(kDated, ahead + 1);
  }
}

// Copies go once the step is published, so a shard that has died while the step waited must not be named.
Task<Result<>> ManifestWriter::check_shards(Job& job, Instant turn) {
  const std::vector<std::string>& files = job.manifest->files;
  if (!must_ask_shards(job, turn)) co_return Result<>();
  // The next attempt can have a late shard's records packed again. If it could not, the shard may be only
  // slow.
  using enum ShardCalls::Patience;
  const RunId& run = job.step.run;
  const bool was_put_off = put_off_.contains(run) && put_off_.at(run) == job.step.step;
  const Result<ShardCalls::Shown> shown =
      co_await shards_.show(job.step, files, was_put_off ? kUntilSilent : kUntilLate);
  std::erase_if(put_off_, [this](const auto& entry) { return !node_.directory.run(entry.first); });
  if (shown && shown->doubt) put_off_[run] = job.step.step;
  if (!shown) co_return fail(shown.error());
  if (shown->doubt) co_return fail(*shown->doubt);
  const auto gone = first_unshown(files, *shown);
  co_return gone == files.end() ? Result<>() : fail(Code::kUnavailable, "its shard does not show {}", *gone);
}

// True if all are tidy. It leaves those that are late to the next sweep.
Task<bool> ManifestWriter::tidy_shards(Sweep& sweep) {
  const Result<std::vector<ShardId>> shards = co_await shards_.with_files(false);
  if (!shards) co_return false;
  const auto tidy = [&](size_t index) -> Task<> {
    const ShardId shard = (*shards)[index];
    if (sweep.tidy.contains(shard) || shards_.is_past(ShardCalls::Patience::kUntilLate, shard)) co_return;
    const Result<> tidied = co_await shards_.call(shard, tidy_shard, shard, sweep.step, *sweep.kept);
    if (tidied) sweep.tidy.insert(shard);
  };
  co_await side_by_side(node_.loop, shards->size(), kShardsTidiedAtOnce, tidy);
  co_return std::ranges::all_of(*shards, [&](ShardId shard) { return sweep.tidy.contains(shard); });
}

Task<> ManifestWriter::tidy_now(std::shared_ptr<Sweep> sweep) {
  ++writes_;
  co_await tidy_shards(*sweep);
  --writes_;
}

// Catches the file of a late writer that died before it could look for the manifest.
Task<> ManifestWriter::sweep_later(std::shared_ptr<Sweep> sweep) {
  Result<> swept = fail(Code::kUnavailable, "not yet");
  for (int tries = 0; tries < kMostSweeps; ++tries) {
    co_await sleep(node_.loop, kSweepDelay);
    if (tries == 0) sweep->tidy.clear();
    bool is_tidy = true;
    if (sweep->kept) is_tidy = co_await tidy_shards(*sweep);
    if (!swept) swept = co_await node_.in_store(Lane::kPublish, sweep_step, sweep->step);
    if (swept && is_tidy) break;
  }
}

}  // namespace tp
