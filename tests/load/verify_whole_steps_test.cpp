// Whole steps that are published without a pool, so that a test can doctor them.
#include <gmock/gmock.h>

#include "common/format/step_index.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/results.hpp"
#include "common/store/step_numbers.hpp"
#include "helper/publish/draft.hpp"
#include "load/forged_run.hpp"
#include "operator/load/step_parts.hpp"

namespace tp::verify {
namespace {

using load::LoadKind;

class VerifyWholeSteps : public ForgedRun, public testing::WithParamInterface<LoadKind> {
 protected:
  using Parts = std::vector<Record>;

  void SetUp() override {
    workload = {.run = "r",
                .simulations = 1,
                .ranks = 5,
                .steps = 1,
                .load = GetParam(),
                .fields = 3,
                .rows = 900,
                .block = {8, 9, 10}};
    end_step();
  }

  // Every writer's step is saved at once, and the step is published.
  void end_step() {
    workload.run += "x";
    field = *load::open_field(workload);
    run = *normalize(workload.declaration_of(0));
    EXPECT_TRUE(store->put(layout::declaration(run.id), {wrap(FileKind::kRunInfo, RunInfo{run})}));
    run.id = read_run_info(*store, run.id)->declaration.id;
    EXPECT_TRUE(note_step_number(*store, run.id, 0, load::planned_number(0), false));
    record.finished_parts = {0};
    record.attempts.clear();
    sent.clear();
    for (uint32_t writer = 0; writer < workload.ranks; ++writer) {
      sent.push_back(load::make_parts(workload, *field, {{0, writer}}));
      record.attempts.push_back({.id = {0, writer}, .digest = sent.back().back().header.digest});
    }
    publish_whole();
  }

  // A pool that has changed a writer's arrays, and still names the digest that it acknowledged.
  void doctor(uint32_t writer, const load::PartHook& change, uint32_t variant = 0) {
    sent[writer] = load::make_parts(workload, *field, {{0, writer}, 0, variant}, change);
    sent[writer].back().header.digest = attempt(0, writer)->digest;
  }

  [[nodiscard]] std::string key_of(const char* file) const { return layout::step_file(run.id, 0, file); }

  std::vector<PackEntry> pack() {
    Parts all;
    for (const Parts& parts : sent) all.insert(all.end(), parts.begin(), parts.end());
    std::ranges::sort(all, {}, [](const Record& part) { return part.header.slot; });
    EXPECT_TRUE(store->put(key_of("a.pack"), encode_pack(all)));
    return read_pack_index(*store, key_of("a.pack")).value();
  }

  void publish_whole(const std::function<void(StepDraft&)>& change = nullptr) {
    const std::vector<PackEntry> entries = pack();
    std::vector<PackedRecord> packed;
    std::vector<const PackEntry*> chosen;
    SummedPack summed{"a.pack"};
    for (const PackEntry& entry : entries) {
      packed.push_back({summed.file, entry});
      chosen.push_back(summed.parts[entry.spread->position] = &entry);
    }
    summed.sum = read_part_sum(*store, key_of("a.pack"), chosen).value();
    StepSum sum;
    sum.add(std::move(summed));
    const Declaration counted{.id = run.id, .writers = static_cast<uint32_t>(sent.size())};
    StepDraft draft = draft_whole_step(counted, 0, packed, sum).value();
    ASSERT_FALSE(draft.fault) << draft.fault->message;
    if (change) change(draft);
    EXPECT_TRUE(store->put(key_of("a.index"), finish_index(draft.manifest, draft.index, "a.index")));
    EXPECT_TRUE(store->put(layout::manifest(run.id, 0), {encode_manifest(draft.manifest)}));
  }

  void withhold(uint32_t writer) { attempt(0, writer)->answer = load::Answer::kBusy; }
  [[nodiscard]] uint32_t busiest() const {
    const auto bytes = [&](const load::RankId& id) { return load::planned_size(workload, id, 0).raw_bytes; };
    return std::ranges::max(workload.ranks_in({}), {}, bytes).rank;
  }
  void expect_broken(const char* promises, const std::string& cause) {
    EXPECT_EQ(broken(), promises);
    EXPECT_THAT(describe_findings(findings()), testing::ContainsRegex(cause));
  }

  Declaration run;
  std::vector<Parts> sent;  // By writer.
};

TEST_P(VerifyWholeSteps, ComparesEveryCellOfEveryKindOfCleanRun) {
  for (const Dtype dtype : {Dtype::kFloat32, Dtype::kFloat64}) {
    for (const auto kind : {load::FieldKind::kTurbulence, load::FieldKind::kFill, load::FieldKind::kNoise}) {
      for (const auto bound :
           {BoundKind::kLossless, BoundKind::kAbsolute, BoundKind::kRangeRelative, BoundKind::kPointwise}) {
        std::tie(workload.dtype, workload.kind, workload.bound) = std::tuple(dtype, kind, bound);
        end_step();
        uint64_t bytes = 0;
        for (const Parts& parts : sent) bytes += parts.back().header.part->raw_bytes;
        const Findings found = findings();
        EXPECT_EQ(found.breach_count(), 0) << load::header_line(workload, {}) << describe_findings(found);
        EXPECT_EQ(found.totals.cells * size_of(dtype), bytes);
      }
    }
  }
}

TEST_P(VerifyWholeSteps, FindsOneWrongValue) {
  std::vector<float> changed;
  doctor(busiest(), [&](PartContents& part) {
    PartArray& array = part.arrays.back();
    const auto* values = reinterpret_cast<const float*>(array.values.data());
    changed.assign(values, values + array.box.cells());
    changed.back() += 3e-3F;
    array.values = std::as_bytes(std::span(changed));
  });
  publish_whole();
  expect_broken("P2", fmt::format("writer {}'s array .*u2'.* has 1 cells outside the bound", busiest()));
}

TEST_P(VerifyWholeSteps, FindsFieldsThatHaveChangedPlaces) {
  doctor(busiest(), [](PartContents& part) {
    PartArray& first = part.arrays.front();
    std::swap(
        first.values,
        std::ranges::find(part.arrays.begin() + 1, part.arrays.end(), first.box, &PartArray::box)->values);
  });
  publish_whole();
  expect_broken("P2", "u1' has [0-9]+ cells outside the bound");
}

TEST_P(VerifyWholeSteps, FindsAMissingField) {
  for (uint32_t writer = 0; writer < workload.ranks; ++writer) {
    doctor(writer, [](PartContents& part) {
      std::erase_if(part.arrays, [](const PartArray& array) { return array.field->name.ends_with("u1"); });
    });
  }
  publish_whole();
  expect_broken("P1 P2 P5", "it lacks [0-9]+ cells of writer .*u1'");
}

TEST_P(VerifyWholeSteps, FindsWrongStatisticsNumbersAndDescriptions) {
  publish_whole([](StepDraft& draft) {
    Buffers& section = draft.index.places.back();
    const auto last = static_cast<uint32_t>(draft.index.places.size() - 1);
    FieldResult figures = decode_index_section(draft.manifest, last, join(section).span()).value();
    figures.stats.max += 1e-6;
    section.back() = encode_index_figures(figures);
  });
  expect_broken("P2", "its maximum is");
  publish_whole([](StepDraft& draft) { ++draft.manifest.whole->number; });
  expect_broken("P2", "it has the number 101");
  publish_whole([](StepDraft& draft) { draft.manifest.whole->fields.back().name += "x"; });
  expect_broken("P1 P2 P5", "u2x'.* was never sent");
  publish_whole([](StepDraft& draft) { draft.manifest.whole->forms[0].error *= 2; });
  expect_broken("P1 P2 P5", "is not as it was sent");
}

TEST_P(VerifyWholeSteps, FindsAStepThatIsVisibleWithoutAWritersEnding) {
  withhold(0);
  expect_broken("P4", "writer 0 has bytes that were refused");
  record.attempts.erase(attempt(0, 0));
  expect_broken("P2", "writer 0 has bytes that its rank never sent");
}

TEST_P(VerifyWholeSteps, FindsThePartsOfARefusedAttempt) {
  doctor(busiest(), nullptr, 1);
  publish_whole();
  expect_broken("P2", "outside the bound");
}

TEST_P(VerifyWholeSteps, FindsLostFiles) {
  for (const std::string& key : {key_of("a.pack"), key_of("a.index"), layout::manifest(run.id, 0)}) {
    publish_whole();
    EXPECT_TRUE(store->remove(key));
    EXPECT_EQ(broken(), "P1 P5") << key;
  }
}

INSTANTIATE_TEST_SUITE_P(Loads, VerifyWholeSteps,
                         testing::Values(LoadKind::kFields, LoadKind::kAmr, LoadKind::kParticles));

// Nothing in such steps shows that an array is missing: refined levels have holes, and tables any length.
class VerifyUnevenSteps : public VerifyWholeSteps {};

TEST_P(VerifyUnevenSteps, FindsAMissingArray) {
  doctor(busiest(), [](PartContents& part) {
    const PartArray last = part.arrays.back();
    std::erase_if(part.arrays, [&](const PartArray& array) {
      return array.box == last.box && (array.field == last.field || array.kind == ArrayKind::kRows);
    });
  });
  publish_whole();
  expect_broken("P1 P2 P5", fmt::format("it lacks [0-9]+ cells of writer {}'s array", busiest()));
}

TEST_P(VerifyUnevenSteps, FindsAStepThatIsVisibleWithoutAWriter) {
  const uint32_t last = workload.ranks - 1;
  // Level 0 must be covered without it.
  while (GetParam() == LoadKind::kAmr && load::planned_size(workload, {0, last}, 0).arrays > 0)
    ++workload.seed;
  end_step();
  sent.pop_back();
  publish_whole();
  expect_broken("P1 P2 P5", "it lacks writer 4");
  withhold(last);
  expect_broken("P2", "it lacks writer 4");
}

INSTANTIATE_TEST_SUITE_P(Loads, VerifyUnevenSteps, testing::Values(LoadKind::kAmr, LoadKind::kParticles));

class VerifyLevels : public VerifyWholeSteps {};

TEST_P(VerifyLevels, FindsAStepThatIsVisibleWithoutItsFinestLevel) {
  doctor(0, [](PartContents& part) { std::erase_if(part.arrays, std::mem_fn(&PartArray::level)); });
  publish_whole();
  expect_broken("P1 P2 P5", "it lacks 720 cells of writer 0's array");
}

TEST_P(VerifyLevels, FollowsArraysOverSeveralParts) {
  workload.ranks = 2;
  workload.fields = workload.boxes = 1;
  workload.block = {150, 128, 128};
  end_step();
  ASSERT_GT(sent[0].size(), 2);
  EXPECT_EQ(findings().totals.cells, 5 * cells_in(workload.block));
  EXPECT_EQ(broken(), "");

  EXPECT_TRUE(store->remove(layout::manifest(run.id, 0)));
  withhold(1);
  EXPECT_EQ(broken(), "");
  sent[0].erase(sent[0].begin() + 1);
  pack();
  expect_broken("P1 P5", "writer 0 was acknowledged, but no pack holds it");
}

INSTANTIATE_TEST_SUITE_P(Loads, VerifyLevels, testing::Values(LoadKind::kAmr));

}  // namespace
}  // namespace tp::verify
