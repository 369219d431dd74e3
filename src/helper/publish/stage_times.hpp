// Where a step's time goes, from its last block until it is visible. No I/O.
#pragma once

#include <fmt/format.h>

#include <array>

#include "helper/node/node.hpp"

namespace tp {

class StageTimes {
 public:
  enum Stage : uint8_t {
    kQueue,     // Waiting for earlier steps, or for another try.
    kVotes,     // Learning that the step is complete.
    kPacks,     // Waiting for holders to write.
    kIndexes,   // Reading what they wrote, and drafting the manifest.
    kAnalyses,  // With their attachments.
    kManifest,  // Its creation.
  };

  StageTimes(Loop& loop, Instant last_block) : loop_(&loop), began_(last_block), last_(last_block) {}

  // Gives the time since the last mark to a stage.
  void mark(Stage stage) {
    const Instant now = loop_->now();
    times_.at(stage) += now - std::exchange(last_, now);
  }
  void transfer(Duration time, Stage from, Stage to) {
    times_.at(from) -= time;
    times_.at(to) += time;
  }

  [[nodiscard]] Duration of(Stage stage) const { return times_.at(stage); }
  [[nodiscard]] Duration total() const { return last_ - began_; }

  // The assembler's own calls that the next step had to wait for: all those for the manifest, unless it says
  // otherwise.
  [[nodiscard]] Duration serial() const { return serial_.value_or(of(kManifest)); }
  void set_serial(Duration time) { serial_ = time; }

  void count_in(Node& node) const {
    for (size_t i = 0; i < times_.size(); ++i) node.count(kCounters.at(i), times_.at(i) / 1us);
  }
  [[nodiscard]] std::string describe() const {
    std::vector<std::string> parts;
    for (size_t i = 0; i < times_.size(); ++i) {
      const std::string_view name = kCounters.at(i);
      parts.push_back(fmt::format("{} {} ms", name.substr(name.rfind('_') + 1), to_ms(times_.at(i))));
    }
    return fmt::format("{}", fmt::join(parts, ", "));
  }

 private:
  static constexpr std::array<std::string_view, 6> kCounters{
      "lag_us_queue", "lag_us_votes", "lag_us_packs", "lag_us_indexes", "lag_us_analyses", "lag_us_manifest"};
  Loop* loop_;
  Instant began_;
  Instant last_;
  std::array<Duration, kCounters.size()> times_{};
  std::optional<Duration> serial_;
};

}  // namespace tp
