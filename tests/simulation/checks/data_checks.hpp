// Follows every record from journal to pack to manifest.
#pragma once

#include "checks/stripe_facts.hpp"

namespace tp::sim {

class DataChecks final : public DiskObserver, public FileObserver {
 public:
  explicit DataChecks(History& history);

  // It is in the store, or would survive the loss of any one disk.
  void saved_block_is_durable(const Version& version);
  void saved_blocks_are_durable();
  // Decodes every published step.
  void results_have_the_values_sent();
  // A file that a published step does not need. Nothing is promised of one whose writer crashed or gave up,
  // if the step's assembler has ended too.
  [[nodiscard]] std::optional<std::string> garbage_in_store();
  [[nodiscard]] bool is_in_store(const Version& version) const;
  // Of it and the parts that it names.
  [[nodiscard]] bool all_that_is_left_is_in_store(const Version& version) const;
  [[nodiscard]] const StripeFacts& stripes() const { return stripes_; }

 private:
  [[nodiscard]] bool outlives(const Version& version, std::vector<const Host*> lost) const;
  Label on_write(const Site& site, const Buffer& entry) override;
  void on_synced(const Site& site, Label label) override;
  void on_released(const Site& site, Label label) override;
  void on_visible(const std::string& key, const Buffer& bytes) override;
  void on_durable(const std::string& key, const Buffer& bytes) override;
  void on_removed(const std::string& key) override;

  // Checks every block whose safety may rest on this record or stripe.
  void note_fewer_copies(Label label);
  // Null unless the key is that of a manifest, or of a file in a step's folder.
  [[nodiscard]] RunFacts* run_of(const std::string& key, std::string (*folder)(const RunId&));
  void result_is_the_decided_set(const RunFacts& run, const Manifest& manifest);
  void whole_step_has_the_values_sent(const Declaration& declaration, const Manifest& manifest);
  void block_has_the_values_sent(const Version& version, const FieldSpec& field, const std::string& key,
                                 const StoredBlock& stored);

  History& history_;
  Scheduler& scheduler_;
  Files& files_;
  StripeFacts stripes_{history_};
  std::map<StepName, Manifest> manifests_;
  std::map<std::string, std::string> named_;  // Files, and the manifest that names each.
};

}  // namespace tp::sim
