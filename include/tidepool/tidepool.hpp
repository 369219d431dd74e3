// Writing to a pool from C++20. It is header-only, over <tidepool/tidepool.h>, which states what each call
// promises. Failures are thrown as tidepool::Error.
#pragma once

#include <tidepool/steps.hpp>
#include <tidepool/types.hpp>

namespace tidepool {

// An open run. Copies refer to the same run, and keep its connection alive.
class Simulation {
 public:
  explicit Simulation(std::shared_ptr<tidepool_sim> handle) : handle_(std::move(handle)) {}

  [[nodiscard]] std::string run() const { return tidepool_run(handle_.get()); }

  // Begins this writer's next step, in a run that was opened with `writers`.
  [[nodiscard]] StepWriter step(int64_t number, const Label& label = {}) const {
    return {handle_, number, label};
  }

  // One attempt, answered within 2 s. Repeat it unless the block is saved.
  template <Value T>
  [[nodiscard]] Outcome send(int64_t step, const std::string& field, int64_t block, Axes start,
                             const Array<T>& data, const Label& label = {}) const {
    const tidepool_block described = detail::c_block(step, field, block, start, data, label);
    return detail::outcome_of(tidepool_send(handle_.get(), &described));
  }

  // Copies the block, and retries in the background. If it throws, this block was not taken.
  template <Value T>
  void put(int64_t step, const std::string& field, int64_t block, Axes start, const Array<T>& data,
           const Label& label = {}, double seconds = TIDEPOOL_FOREVER) const {
    const tidepool_block described = detail::c_block(step, field, block, start, data, label);
    check(tidepool_put_within(handle_.get(), &described, seconds));
  }

  void flush(double seconds = TIDEPOOL_FOREVER) const { check(tidepool_flush(handle_.get(), seconds)); }

  // Flushes, and declares that the run ends with this step. It waits for no other rank.
  void finish(int64_t last_step, double seconds = TIDEPOOL_FOREVER) const {
    check(tidepool_finish(handle_.get(), last_step, seconds));
  }

  // Where a job that appends goes on.
  [[nodiscard]] int64_t step_after_saved() const {
    int64_t number = 0;
    check(tidepool_step_after_saved(handle_.get(), &number));
    return number;
  }

  // For the C interface.
  [[nodiscard]] tidepool_sim* handle() const { return handle_.get(); }

 private:
  std::shared_ptr<tidepool_sim> handle_;
};

// See tidepool_options. Zero is the default.
struct Options {
  tidepool_encode encode = TIDEPOOL_ENCODE_AUTO;
  uint64_t buffer_bytes = 0;
  double open_timeout = 0;
  double exit_timeout = 0;
  tidepool_uplink uplink = TIDEPOOL_UPLINK_SHARED;
  double wait_timeout = 0;
};

// One rank's connection. The last copy of it or of its simulations calls tidepool_free().
class Pool {
 public:
  explicit Pool(const std::string& path, const Options& options = {}) {
    const tidepool_options given{sizeof(tidepool_options), options.encode,       options.buffer_bytes,
                                 options.open_timeout,     options.exit_timeout, options.uplink,
                                 options.wait_timeout};
    tidepool_pool* pool = nullptr;
    check(tidepool_connect(path.c_str(), &given, &pool));
    handle_.reset(pool, tidepool_free);
  }

  [[nodiscard]] Simulation open(const Declaration& given) const {
    std::vector<detail::FieldLists> lists(given.fields.size() + given.derive.size());
    std::vector<tidepool_field> fields(given.fields.size());
    std::ranges::transform(given.fields, lists, fields.begin(), detail::c_field);
    for (const Derived& derived : given.derive)
      fields.push_back(detail::c_derived(derived, lists[fields.size()]));
    const std::vector<tidepool_attribute> attributes = detail::c_attributes(given.attributes);
    const tidepool_declaration declaration{sizeof(tidepool_declaration),
                                           given.name.c_str(),
                                           given.run ? given.run->c_str() : nullptr,
                                           given.first_step,
                                           given.step_stride,
                                           fields.data(),
                                           fields.size(),
                                           attributes.data(),
                                           attributes.size(),
                                           given.writer,
                                           given.writers,
                                           given.expire_after,
                                           given.keep_last,
                                           given.keep_if.empty() ? nullptr : given.keep_if.c_str()};
    tidepool_sim* sim = nullptr;
    check(tidepool_open(handle_.get(), &declaration, &sim));
    return Simulation({handle_, sim});
  }

  // Flushes every run and hangs up. The error names what was not saved, or cannot be published.
  void close(double seconds = TIDEPOOL_FOREVER) const { check(tidepool_close(handle_.get(), seconds)); }

  // For the C interface.
  [[nodiscard]] tidepool_pool* handle() const { return handle_.get(); }

 private:
  std::shared_ptr<tidepool_pool> handle_;
};

}  // namespace tidepool
