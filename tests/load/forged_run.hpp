// A record and a store made by hand, with no pool, so that a test can doctor either.
#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/format/chunks.hpp"
#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/format/manifest.hpp"
#include "common/store/open.hpp"
#include "operator/load/watcher.hpp"
#include "operator/verify/verify.hpp"

namespace tp::verify {

class ForgedRun : public testing::Test {
 protected:
  static constexpr load::Micros kStart = 1'700'000'000'000'000;

  // What goes into a step.
  struct Forgery {
    std::function<void(std::vector<Record>&)> records = [](auto&) {};
    std::function<void(Manifest&)> manifest = [](auto&) {};
  };

  ForgedRun() { workload = {.run = "r", .simulations = 2, .ranks = 4, .steps = 3, .block = {8, 9, 10}}; }
  ~ForgedRun() override { std::filesystem::remove_all(folder); }

  // A run in which every block was saved at once and every step published.
  void run_cleanly() {
    field = *load::open_field(workload);
    record.finished_parts = {0};
    record.start = kStart;
    record.attempts.clear();
    record.sightings.clear();
    for (uint32_t simulation = 0; simulation < workload.simulations; ++simulation) {
      const RunInfo info{*normalize(workload.declaration_of(simulation))};
      ASSERT_TRUE(store->put(layout::declaration(info.declaration.id), {wrap(FileKind::kRunInfo, info)}));
      for (StepIndex step = 0; step < workload.steps; ++step) {
        const load::Micros due = kStart + static_cast<load::Micros>(step) * 10'000'000;
        for (uint32_t rank = 0; rank < workload.ranks; ++rank) {
          record.attempts.push_back({{simulation, rank},
                                     step,
                                     0,
                                     false,
                                     due,
                                     due,
                                     due + 100'000,
                                     load::Answer::kSaved,
                                     encode({simulation, rank}, step).header.digest});
        }
        record.sightings.push_back({simulation, step, due + 300'000});
        publish(simulation, step, Forgery());
      }
    }
  }

  // `touch` may change the values after their digest and statistics have been taken.
  Record encode(const load::RankId& id, StepIndex step, uint32_t variant = 0,
                const std::function<void(std::span<std::byte>)>& touch = nullptr) {
    const Box box = workload.box_of(id);
    const FreshBuffer raw(workload.block_bytes());
    field->fill({id.simulation, step, variant}, box, raw.bytes);
    const FieldSpec spec = workload.declaration_of(id.simulation).fields[0];
    const ValueRange range = value_range(spec.dtype, raw.bytes, spec.fill_value).value_or(ValueRange{});
    const CodecSettings settings = codec_settings(spec, range.max - range.min);
    const Digest digest = block_digest(box, std::array{digest_of(raw.bytes)});
    EncodedChunk chunk = encode_chunk(settings, box.extent, raw.bytes);
    if (touch) {
      touch(raw.bytes);
      chunk.bytes = encode_chunk({.dtype = spec.dtype}, box.extent, raw.bytes).bytes;
    }
    const StoredChunk stored{static_cast<uint32_t>(chunk.bytes.size()), checksum(chunk.bytes.span())};
    return {workload.run_of(id.simulation),
            {step, id.rank, digest, box, {}, settings.error, chunk.stats, {stored}},
            {chunk.bytes}};
  }

  // The watching reader sees this version of the step.
  void publish(uint32_t simulation, StepIndex step, const Forgery& forgery) {
    const Declaration declaration = workload.declaration_of(simulation);
    std::vector<Record> records;
    for (uint32_t rank = 0; rank < workload.ranks; ++rank)
      records.push_back(encode({simulation, rank}, step));
    forgery.records(records);
    const Buffer pack = join(encode_pack(records));
    ASSERT_TRUE(store->put(layout::step_file(declaration.id, step, "a.pack"), {pack}));
    std::vector<PackedRecord> packed;
    const auto entries = decode_pack_index(pack.span());
    for (const PackEntry& entry : *entries) packed.push_back({"a.pack", entry});
    Manifest manifest = build_manifest(declaration, step, packed);
    forgery.manifest(manifest);
    ASSERT_TRUE(store->put(layout::manifest(declaration.id, step), {encode_manifest(manifest)}));
    for (load::Sighting& sighting : record.sightings) {
      if (sighting.simulation != simulation || sighting.step != step) continue;
      sighting.fingerprint = *load::manifest_fingerprint(*store, declaration.id, step);
    }
  }

  void unpublish(uint32_t simulation, StepIndex step) {
    ASSERT_TRUE(store->remove(layout::manifest(workload.run_of(simulation), step)));
    std::erase_if(record.sightings, [&](const load::Sighting& seen) {
      return seen.simulation == simulation && seen.step == step;
    });
  }

  // The first attempt at a block of simulation 0.
  auto attempt(StepIndex step, uint32_t rank) {
    return std::ranges::find_if(record.attempts, [&](const load::Attempt& made) {
      return made.step == step && made.id.rank == rank;
    });
  }

  // Puts a copy of a block's first attempt before it, with another answer.
  load::Attempt& add_earlier_attempt(StepIndex step, uint32_t rank, load::Answer answer) {
    load::Attempt earlier = *attempt(step, rank);
    earlier.answer = answer;
    return *record.attempts.insert(attempt(step, rank), earlier);
  }

  Findings findings() { return verify(record, *store, options).value(); }

  // Such as "P1 P5".
  std::string broken() {
    const Findings found = findings();
    std::string names;
    for (size_t i = 0; i < kPromises; ++i) {
      if (found.breaches[i].count > 0) names += fmt::format("{}P{}", names.empty() ? "" : " ", i + 1);
    }
    return names;
  }

  static std::filesystem::path make_folder() {
    std::string name = testing::TempDir() + "tidepool-load-XXXXXX";
    invariant(::mkdtemp(name.data()) != nullptr, "a temporary folder can be made");
    return name;
  }

  std::filesystem::path folder = make_folder();
  std::unique_ptr<Store> store = open_store(folder).value();
  load::LoadRecord record;
  load::Workload& workload = record.workload;
  std::unique_ptr<load::FieldSource> field;
  VerifyOptions options{.threads = 2, .write_back_wait = 0s};
};

}  // namespace tp::verify
