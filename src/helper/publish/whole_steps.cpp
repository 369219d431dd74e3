#include "helper/publish/whole_steps.hpp"

#include <deque>

#include "common/format/layout.hpp"
#include "common/store/lasting_attributes.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/run_files.hpp"
#include "common/store/step_numbers.hpp"
#include "helper/hold/room_rule.hpp"
#include "helper/hold/step_files.hpp"
#include "helper/node/tidy.hpp"

namespace tp {
namespace {

constexpr size_t kSumsAtOnce = 8;

// Workers share it, since they may outlive the task that started them.
struct Gathering {
  RunRef run;
  StepIndex step = 0;
  std::vector<PackedRecord> parts;
  StepSum sum;
};

Result<SummedPack> read_summed_pack(Store& store, const std::shared_ptr<Gathering>& gathering,
                                    SummedPack pack) {
  std::vector<const PackEntry*> parts;
  parts.reserve(pack.parts.size());
  for (const auto& [position, part] : pack.parts) parts.push_back(part);
  const std::string key = layout::step_file(gathering->run->declaration.id, gathering->step, pack.file);
  return read_part_sum(store, key, parts).map([&](PartSum&& sum) {
    pack.sum = std::move(sum);
    return std::move(pack);
  });
}

std::monostate add_summed_pack(Store& /*store*/, const std::shared_ptr<Gathering>& gathering,
                               const std::shared_ptr<SummedPack>& pack) {
  gathering->sum.add(std::move(*pack));
  return {};
}

// It frees its input too, which would take too long on the loop.
Result<StepDraft> draft_gathered(Store& /*store*/, const std::shared_ptr<Gathering>& gathering) {
  const Gathering all = std::move(*gathering);
  return draft_whole_step(all.run->declaration, all.step, all.parts, all.sum);
}

Buffers finish_draft(Store& /*store*/, const std::shared_ptr<StepDraft>& draft, const std::string& name) {
  return finish_index(draft->manifest, std::move(draft->index), name);
}

Result<> put_index(Store& store, const StepName& step, const std::string& name, const Buffers& file) {
  const auto put = [&](const std::string& key) { return put_in_room(store, step, key, file); };
  return write_run_file(store, step.run, layout::step_file(step.run, step.step, name), put)
      .and_then([&](bool is_in_folder) {
        return is_in_folder ? tidy_if_published(store, step)
                            : fail(Code::kUnavailable, "the run's folder is not in the store");
      })
      .map([](bool /*published*/) {});
}

}  // namespace

Task<Result<StepDraft>> read_whole_step(Node& node, RunRef run, StepIndex step,
                                        std::vector<PackedRecord> parts) {
  const auto gathering = std::make_shared<Gathering>(Gathering{std::move(run), step, std::move(parts)});
  std::map<std::string, std::map<uint32_t, const PackEntry*>> packs;
  for (const PackedRecord& part : gathering->parts)
    packs[part.file][part.entry.spread->position] = &part.entry;
  std::deque<Inbox<Result<SummedPack>>> reading;
  for (auto next = packs.begin(); next != packs.end() || !reading.empty(); reading.pop_front()) {
    for (; next != packs.end() && reading.size() < kSumsAtOnce; ++next) {
      reading.push_back(
          node.in_store(Lane::kPublish, read_summed_pack, gathering, SummedPack{next->first, next->second}));
    }
    Result<SummedPack> read = co_await reading.front();
    if (!read) co_return fail(read.error());
    const auto pack = std::make_shared<SummedPack>(std::move(*read));
    co_await node.in_store(Lane::kPublish, add_summed_pack, gathering, pack);
  }
  co_return co_await node.in_store(Lane::kPublish, draft_gathered, gathering);
}

Task<Result<>> write_whole_step(Node& node, StepName step, StepDraft& draft) {
  const Inbox<Result<>> written(node.loop);
  const WholeStep& whole = *draft.manifest.whole;
  node.in_store(written, Lane::kPublish, note_step_number, step.run, step.step, whole.number,
                whole.has_static_fields());
  const bool has_attributes = !draft.index.attributes.empty();
  if (has_attributes)
    node.in_store(written, Lane::kPublish, note_attributes, step.run, step.step, draft.index.attributes);
  const auto finishing = std::make_shared<StepDraft>(
      StepDraft{.manifest = std::move(draft.manifest), .index = std::move(draft.index)});
  const std::string name =
      fmt::format("{}{:016x}.index", prefix_of(node.self.incarnation), node.loop.random());
  const Buffers file = co_await node.in_store(Lane::kPublish, finish_draft, finishing, name);
  node.in_store(written, Lane::kPublish, put_index, step, name, file);
  for (int awaited = has_attributes ? 3 : 2; awaited > 0; --awaited) {
    const Result<> done = co_await written;
    if (!done) co_return done;
  }
  draft.manifest = std::move(finishing->manifest);
  co_return Result<>();
}

}  // namespace tp
