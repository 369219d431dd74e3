#include "operator/verify/verify.hpp"

#include "common/base/machine.hpp"
#include "common/base/parallel.hpp"
#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "common/store/step_numbers.hpp"
#include "operator/verify/declared_step_check.hpp"
#include "operator/verify/whole_step_check.hpp"

namespace tp::verify {
namespace {

// Steps are checked in batches of about this many blocks, which bounds the manifests held in memory.
constexpr size_t kBatchBlocks = 20'000;

// Every step of the workload, by simulation and then step.
std::vector<RecordedStep> recorded_steps(const load::LoadRecord& record) {
  const load::Workload& workload = record.workload;
  std::vector<RecordedStep> steps(size_t{workload.simulations} * workload.steps);
  const auto at = [&](size_t simulation, StepIndex step) -> RecordedStep& {
    return steps[simulation * workload.steps + step];
  };
  for (const load::Attempts attempts : load::by_step(record.attempts)) {
    at(attempts.front().id.simulation, attempts.front().step).attempts = attempts;
  }
  for (const load::Sighting& sighting : record.sightings) {
    at(sighting.simulation, sighting.step).fingerprint = sighting.fingerprint;
  }
  for (uint32_t simulation = 0; simulation < workload.simulations; ++simulation) {
    bool complete = true;
    for (StepIndex index = 0; index < workload.steps; ++index) {
      RecordedStep& step = at(simulation, index);
      const auto saved = std::ranges::count_if(load::by_block(step.attempts), load::acknowledgement);
      complete = complete && saved == workload.ranks_of(simulation);
      step.simulation = simulation;
      step.step = index;
      step.publishable = complete;
    }
  }
  return steps;
}

// Readers find a whole step by the note of its number.
Result<> check_numbers(const load::Workload& workload, uint32_t simulation, StepIndex published, Store& store,
                       Findings& findings) {
  return read_step_numbers(store, workload.run_of(simulation)).map([&](const auto& numbers) {
    for (StepIndex step = 0; step < published; ++step) {
      if (numbers.contains(step) && numbers.at(step) == load::planned_number(step)) continue;
      findings.breach(Promise::kRight,
                      fmt::format("{} is not listed under its number, {}",
                                  describe_step(workload, simulation, step), load::planned_number(step)));
    }
  });
}

// Lists the manifests itself, since a reader's listing fails at a gap.
Result<> check_listing(const load::Workload& workload, uint32_t simulation, Store& store,
                       Findings& findings) {
  const RunId run = workload.run_of(simulation);
  const auto files = store.list(layout::manifest_folder(run));
  if (!files) return fail(files.error());
  StepIndex expected = 0;
  for (const StoreEntry& file : *files) {
    const std::optional<uint64_t> step = layout::number_in(file.name);
    if (!step) continue;
    const std::string name = describe_step(workload, simulation, *step);
    if (*step >= workload.steps) findings.breach(Promise::kRight, name + " is published, but was never sent");
    if (*step != expected)
      findings.breach(Promise::kOrdered, name + " is published, but the one before it is not");
    expected = *step + 1;
  }
  if (expected == 0) return {};
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && info.error().code != Code::kNotFound && info.error().code != Code::kCorrupt)
    return fail(info.error());
  const std::string fault =
      info ? describe_difference(info->declaration, *normalize(workload.declaration_of(simulation)))
           : info.error().message;
  if (!fault.empty())
    findings.breach(Promise::kRight, fmt::format("the declaration of {}: {}", to_string(run), fault));
  if (!workload.has_whole_steps()) return {};
  return check_numbers(workload, simulation, std::min<StepIndex>(expected, workload.steps), store, findings);
}

class StoreCheck {
 public:
  StoreCheck(const load::Workload& workload, const load::FieldSource& field, Store& store,
             const VerifyOptions& options)
      : workload_(workload),
        field_(field),
        store_(store),
        options_(options),
        threads_(options.threads != 0 ? options.threads : usable_cores()) {}

  Result<> run(const std::vector<RecordedStep>& steps, Findings& findings) {
    for (size_t i = options_.part.index; i < steps.size(); i += options_.part.count) {
      planned_ += pieces_in(steps[i]);
    }
    for (size_t i = options_.part.index; i < steps.size();) {
      Batch batch;
      for (size_t blocks = 0; i < steps.size() && blocks < kBatchBlocks; i += options_.part.count) {
        batch.push_back(check_for(steps[i]));
        blocks += std::max<size_t>(workload_.ranks_of(steps[i].simulation), pieces_in(steps[i]));
      }
      if (auto checked = check(batch); !checked) return checked;
      for (const auto& step : batch) findings.merge(step->finish());
    }
    return {};
  }

 private:
  using Batch = std::vector<std::unique_ptr<StepCheck>>;

  [[nodiscard]] size_t pieces_in(const RecordedStep& step) const {
    return workload_.has_whole_steps() ? workload_.fields * load::levels_of(workload_)
                                       : workload_.ranks_of(step.simulation);
  }

  [[nodiscard]] std::unique_ptr<StepCheck> check_for(const RecordedStep& step) const {
    if (workload_.has_whole_steps()) return std::make_unique<WholeStepCheck>(workload_, field_, store_, step);
    return std::make_unique<DeclaredStepCheck>(workload_, field_, store_, step);
  }

  Result<> check(const Batch& batch) {
    if (auto begun = for_each_in_parallel(batch.size(), threads_,
                                          [&](size_t i) { return batch[i]->begin(packs_due_); });
        !begun) {
      return begun;
    }
    std::vector<std::pair<StepCheck*, size_t>> pieces;
    for (const auto& step : batch) {
      for (size_t piece = 0; piece < step->pieces(); ++piece) pieces.emplace_back(step.get(), piece);
    }
    return for_each_in_parallel(pieces.size(), threads_, [&](size_t i) {
      Result<> compared = pieces[i].first->compare(pieces[i].second);
      const std::lock_guard lock(mutex_);
      if (options_.progress) options_.progress(++compared_, planned_);
      return compared;
    });
  }

  const load::Workload& workload_;
  const load::FieldSource& field_;
  Store& store_;
  const VerifyOptions& options_;
  uint32_t threads_;
  Instant packs_due_ = Instant::clock::now() + options_.write_back_wait;
  uint64_t planned_ = 0;
  std::mutex mutex_;
  uint64_t compared_ = 0;
};

}  // namespace

Result<Findings> verify(const load::LoadRecord& record, Store& store, const VerifyOptions& options) {
  if (record.finished_parts.size() != record.parts) {
    return fail(Code::kInvalid, "the generator ran in {} parts, but the records of {} were given",
                record.parts, record.finished_parts.size());
  }
  load::Workload workload = record.workload;
  const auto field = load::open_field(workload);
  if (!field) return fail(field.error());

  for (uint32_t simulation = 0; simulation < workload.simulations; ++simulation) {
    const Result<RunId> run = identify_run(store, workload.run_of(simulation));
    if (!run) return fail(run.error());
    workload.uids.push_back(run->uid);
  }

  Findings findings;
  if (options.part.index == 0) {
    check_history(record, options.expectations, findings);
    for (uint32_t simulation = 0; simulation < workload.simulations; ++simulation) {
      if (auto listed = check_listing(workload, simulation, store, findings); !listed)
        return fail(listed.error());
    }
  }
  return StoreCheck(workload, **field, store, options).run(recorded_steps(record), findings).map([&] {
    return findings;
  });
}

}  // namespace tp::verify
