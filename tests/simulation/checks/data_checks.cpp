#include "checks/data_checks.hpp"

#include <cstring>

#include "common/store/manifest_marks.hpp"
#include "common/store/results.hpp"
#include "results/reader/run.hpp"

namespace tp::sim {

DataChecks::DataChecks(History& history)
    : history_(history), scheduler_(history.scheduler), files_(history.world.files) {
  files_.observers.push_back(this);
}

bool DataChecks::is_in_store(const Version& version) const {
  return !version.packs.empty() || history_.is_published(version.block) ||
         stripes_.can_rebuild(version, [](const Host& /*host*/) { return false; });
}

bool DataChecks::all_that_is_left_is_in_store(const Version& version) const {
  return (version.doomed || is_in_store(version)) && std::ranges::all_of(version.earlier, [&](Label part) {
           return all_that_is_left_is_in_store(history_.versions[part]);
         });
}

void DataChecks::saved_block_is_durable(const Version& version) {
  if (!version.saved || version.doomed || is_in_store(version)) return;
  std::vector<const Host*> holders;
  for (const Host& host : history_.cluster->hosts) {
    if (host.records.answers_for(version.label)) holders.push_back(&host);
  }
  scheduler_.require(!holders.empty() && outlives(version, holders), "saved_block_is_durable",
                     "{} is on {} disks, not in the store, and in no whole stripe", to_text(version.block),
                     holders.size());
}

// With any others, up to the failures that the pool bears.
bool DataChecks::outlives(const Version& version, std::vector<const Host*> lost) const {
  if (lost.size() > history_.failures) return true;
  if (lost.size() == history_.failures)
    return stripes_.can_rebuild(version,
                                [&](const Host& host) { return std::ranges::count(lost, &host) == 0; });
  lost.emplace_back();
  return std::ranges::all_of(history_.cluster->hosts, [&](const Host& other) {
    lost.back() = &other;
    return outlives(version, lost);
  });
}

void DataChecks::note_fewer_copies(Label label) {
  const bool is_stripe = StripeFacts::is_stripe(label);
  if (!is_stripe) saved_block_is_durable(history_.versions.at(label));
  for (const Label stripe : is_stripe ? std::vector{label} : stripes_.stripes_of(label)) {
    for (const Label member : stripes_.members(stripe)) saved_block_is_durable(history_.versions.at(member));
  }
}

void DataChecks::saved_blocks_are_durable() {
  for (const Version& version : history_.versions) saved_block_is_durable(version);
}

Label DataChecks::on_write(const Site& /*site*/, const Buffer& entry) {
  if (is_stripe(entry.span())) return stripes_.label_of(decode_stripe(entry).value());
  const Record record = decode_record(entry).value();
  return history_.version({record.run, record.header.step, record.header.slot}, record.header.digest).label;
}

void DataChecks::on_synced(const Site& site, Label label) {
  if (StripeFacts::is_stripe(label)) {
    for (const Label member : stripes_.members(label)) {
      const Version& version = history_.versions.at(member);
      scheduler_.require(!version.synced_on.empty(), "parity_is_of_staged_bytes", "{} was never on a disk",
                         to_text(version.block));
      on_synced(site, member);
    }
    return;
  }
  Version& version = history_.versions.at(label);
  version.synced_on.insert(site.name);
  scheduler_.require(!version.is_undecodable, "only_sound_records_are_held", "{} holds {}", site.name,
                     to_text(version.block));
}

void DataChecks::on_released(const Site& /*site*/, Label label) { note_fewer_copies(label); }

RunFacts* DataChecks::run_of(const std::string& key, std::string (*folder)(const RunId&)) {
  if (key.find("/.") != std::string::npos || key.ends_with(kManifestMarkSuffix)) return nullptr;
  for (auto& [id, run] : history_.runs) {
    if (key.starts_with(folder(history_.whole_id(id)) + '/')) return &run;
  }
  return nullptr;
}

void DataChecks::on_visible(const std::string& key, const Buffer& bytes) {
  history_.note_if_pointer(key, bytes);
  const RunFacts* run = run_of(key, layout::manifest_folder);
  if (run == nullptr) return;
  const RunId& id = history_.whole_id(run->declaration.id);
  const Manifest manifest = decode_manifest(run->declaration, bytes.span()).value();
  scheduler_.require(manifest.step >= run->durable_steps, "step_is_published_once", "{} is replaced", key);
  scheduler_.require(manifest.step <= run->durable_steps, "steps_are_published_in_order",
                     "{} appears while {} steps are durable", key, run->durable_steps);
  result_is_the_decided_set(*run, manifest);
  for (const std::string& name : manifest.files) {
    const std::string file = layout::step_file(id, manifest.step, name);
    scheduler_.require(files_.is_durable(file), "result_is_durable", "{} names {}, which is not", key, name);
    named_[file] = key;
  }
  // A manifest that a power cut took before it was durable names nothing.
  std::erase_if(named_, [&](const auto& item) {
    return item.second == key &&
           std::ranges::count(manifest.files, item.first.substr(item.first.rfind('/') + 1)) == 0;
  });
  manifests_[{id, manifest.step}] = manifest;
}

void DataChecks::result_is_the_decided_set(const RunFacts& run, const Manifest& manifest) {
  const Declaration& declaration = run.declaration;
  std::vector<Slot> slots;
  for (Slot seat = 0; seat < declaration.writers; ++seat) {
    const std::optional<Digest> ending = history_.decision({declaration.id, manifest.step, seat});
    if (ending && number_in(*ending) == manifest.whole->number) slots.push_back(seat);
  }
  for (const FieldResult& field : manifest.fields) {
    for (const StoredBlock& stored : field.blocks) {
      slots.push_back(declaration.slot_of(manifest.step, field.field, stored.block).value());
      const BlockName block{declaration.id, manifest.step, slots.back()};
      scheduler_.require(history_.decision(block) == stored.digest, "result_is_the_decided_set",
                         "{} is published with bytes that are not decided", to_text(block));
    }
  }
  scheduler_.require(slots == declaration.slots_in(manifest.step) && run.badly_tiled != manifest.step,
                     "result_is_the_decided_set", "step {} of {} lacks blocks, or its boxes overlap",
                     manifest.step, to_string(declaration.id));
}

void DataChecks::on_durable(const std::string& key, const Buffer& bytes) {
  if (RunFacts* run = run_of(key, layout::manifest_folder)) ++run->durable_steps;
  const RunFacts* run = run_of(key, layout::steps_folder);
  if (run != nullptr && key.ends_with(layout::kStripeSuffix))
    stripes_.note_stored(key, stripes_.label_of(decode_stripe(bytes).value()));
  if (run == nullptr || !key.ends_with(layout::kPackSuffix)) return;
  const std::vector<PackEntry> entries = decode_pack_index(bytes.span()).value();
  for (const PackEntry& entry : entries) {
    history_.version({run->declaration.id, entry.header.step, entry.header.slot}, entry.header.digest)
        .packs.insert(key);
  }
}

void DataChecks::on_removed(const std::string& key) {
  if (run_of(key, layout::steps_folder) == nullptr) return;
  scheduler_.require(!named_.contains(key), "result_is_durable", "{} is removed from a published step", key);
  for (Version& version : history_.versions) {
    if (version.packs.erase(key) > 0) note_fewer_copies(version.label);
  }
  if (const std::optional<Label> stripe = stripes_.note_removed(key)) note_fewer_copies(*stripe);
}

void DataChecks::results_have_the_values_sent() {
  for (const auto& [step, manifest] : manifests_) {
    const Declaration& declaration = history_.runs.at(step.run).declaration;
    if (manifest.whole) whole_step_has_the_values_sent(declaration, manifest);
    for (const FieldResult& field : manifest.fields) {
      const FieldSpec& spec = declaration.fields[field.field];
      scheduler_.require(
          field.stats.count == cells_in(spec.shape) && field.analysis_json.empty() != wants_analysis(spec),
          "results_have_the_values_sent", "the analysis of {} step {} is wrong", to_string(step.run),
          step.step);
      for (const StoredBlock& stored : field.blocks) {
        const BlockName block{step.run, step.step,
                              declaration.slot_of(step.step, field.field, stored.block).value()};
        block_has_the_values_sent(history_.version(block, stored.digest), spec,
                                  layout::step_file(step.run, step.step, manifest.files[stored.file]),
                                  stored);
      }
    }
  }
}

// Each level has the boxes of the decided endings and of the parts that they name, and no others.
void DataChecks::whole_step_has_the_values_sent(const Declaration& declaration, const Manifest& manifest) {
  std::map<uint32_t, std::map<Extent, const Version*>> levels;
  for (Slot seat = 0; seat < declaration.writers; ++seat) {
    const BlockName block{declaration.id, manifest.step, seat};
    const Version& ending = history_.version(block, history_.decided.at(block));
    levels[0][ending.box.start] = &ending;
    for (const Label part : ending.earlier)
      levels[1][history_.versions[part].box.start] = &history_.versions[part];
  }
  Declaration stored_as = declaration;
  stored_as.id = history_.whole_id(declaration.id);
  const Run run({std::shared_ptr<Store>(), &files_}, {stored_as});
  const Step step = run.step(manifest.whole->number).value();
  scheduler_.require(manifest.whole->fields.size() == levels.size(), "results_have_the_values_sent",
                     "step {} of {} has other levels", manifest.step, to_string(declaration.id));
  for (auto& [level, sent] : levels) {
    const Result<const FieldResult*> field = step.field("a", level);
    bool has_the_boxes = field && (*field)->blocks.size() == sent.size();
    for (size_t i = 0; has_the_boxes && i < (*field)->blocks.size(); ++i) {
      const StoredBlock& stored = (*field)->blocks[i];
      const auto version = sent.extract(stored.box.start);
      has_the_boxes = !version.empty();
      if (!has_the_boxes) break;
      block_has_the_values_sent(
          *version.mapped(), step.spec(**field),
          layout::step_file(history_.whole_id(declaration.id), manifest.step, manifest.files[stored.file]),
          stored);
    }
    scheduler_.require(has_the_boxes, "results_have_the_values_sent",
                       "level {} of {} step {} has other boxes", level, to_string(declaration.id),
                       manifest.step);
  }
}

void DataChecks::block_has_the_values_sent(const Version& version, const FieldSpec& field,
                                           const std::string& key, const StoredBlock& stored) {
  std::vector<float> decoded(version.box.cells());
  bool right = stored.box == version.box && read_block(files_, key, stored, field.dtype, version.box,
                                                       std::as_writable_bytes(std::span(decoded)));
  for (size_t cell = 0; right && cell < decoded.size(); ++cell) {
    float sent = 0;
    std::memcpy(&sent, version.values.data() + cell * sizeof(float), sizeof(float));
    right = std::abs(static_cast<double>(decoded[cell]) - sent) <= field.error;
  }
  scheduler_.require(right, "results_have_the_values_sent", "{} reads back otherwise",
                     to_text(version.block));
}

std::optional<std::string> DataChecks::garbage_in_store() {
  for (const auto& [step, manifest] : manifests_) {
    const Process* assembler = files_.writer_of(layout::manifest(step.run, step.step));
    const bool is_swept = assembler != nullptr && assembler->alive();
    const std::vector<StoreEntry> files = files_.list(layout::step_folder(step.run, step.step)).value();
    for (const StoreEntry& file : files) {
      const std::string key = layout::step_file(step.run, step.step, file.name);
      const Process* writer = files_.writer_of(key);
      const bool has_crashed = writer == nullptr || writer->crashed;
      if (named_.contains(key) || (has_crashed && !is_swept)) continue;
      const auto has_key = [&](const auto& written) { return written->contains(key); };
      const bool is_hung = !has_crashed && std::ranges::any_of(writer->hung_writes, has_key);
      return fmt::format("the store keeps {}{}", key, is_hung ? ", whose write has hung for 10 s" : "");
    }
  }
  return std::nullopt;
}

}  // namespace tp::sim
