// The way in to published results. It needs the store alone, is cheap to copy and is thread-safe. Every call
// reads the store afresh, and blocks.
//
//   Reader::open(location) -> run("jet") -> step(50) -> field("rho") -> read(field, box, values)
#pragma once

#include "results/reader/timeline.hpp"

namespace tp {

// The store must outlive these two.
std::shared_ptr<Store> borrow_store(Store& store);
Run borrow_run(Store& store, RunInfo info);

// Whether the name is `stem` and a launch's key, as "77.3.0-5f0c2a91be34" or "77.run1.0-mpi5f0c2a91be34" are.
bool is_with_key(std::string_view run, std::string_view stem);

class Reader {
 public:
  explicit Reader(std::shared_ptr<Store> store, std::string location = {})
      : store_(std::move(store)), location_(std::move(location)) {}
  // `location` is a store as for open_store(), a pool file, or a pool's folder. kNotFound if it is absent,
  // and kUnavailable if it is a folder that holds no store. `throttling_limit` is open_store()'s.
  static Result<Reader> open(const std::string& location,
                             std::chrono::seconds throttling_limit = std::chrono::minutes(2));

  [[nodiscard]] Store& store() const { return *store_; }
  // The store's own location, which does not depend on the working folder.
  [[nodiscard]] const std::string& location() const { return location_; }

  // The names that have a run, sorted. Those that are private to others are left out, and counted in
  // `hidden`.
  [[nodiscard]] Result<std::vector<std::string>> simulations(size_t* hidden = nullptr) const;
  // Oldest first, without deleted runs. kNotFound if there is none.
  [[nodiscard]] Result<std::vector<Run>> runs(const std::string& name) const;
  // The newest run, or the one named. kNotFound if there is no such run.
  [[nodiscard]] Result<Run> run(const std::string& name, const std::optional<std::string>& run = {}) const;
  // For callers that must not guess: without `run`, the simulation must have only one.
  [[nodiscard]] Result<Run> unambiguous_run(const std::string& name,
                                            const std::optional<std::string>& run) const;

  // What runs() gives, and among them the deleted runs that still replace older ones.
  [[nodiscard]] Result<std::vector<PastRun>> history(const std::string& name) const;
  // One ascending sequence of steps across the runs of a job that restarted from checkpoints.
  [[nodiscard]] Result<std::vector<TimelinePart>> timeline(const std::string& name) const;

 private:
  std::shared_ptr<Store> store_;
  std::string location_;
  std::shared_ptr<const PoolFile> pool_;
};

}  // namespace tp
