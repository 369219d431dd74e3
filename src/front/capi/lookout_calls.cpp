#include "front/capi/lookout_calls.hpp"

#include "front/capi/reading.hpp"
#include "results/reader/lookout.hpp"

struct tidepool_results_lookout {
  tp::Lookout lookout;
};

tidepool_status tidepool_results_lookout_open(const tidepool_results* results, const char* simulation,
                                              tidepool_results_lookout** opened) {
  return tp::capi::call({results, opened}, [&] {
    *opened = new tidepool_results_lookout{simulation == nullptr ? tp::Lookout()
                                                                 : tp::Lookout(results->reader, simulation)};
    return tp::Result<>();
  });
}

tidepool_status tidepool_results_lookout_wait(tidepool_results_lookout* lookout,
                                              const tidepool_results_run* run, int64_t from,
                                              uint32_t period_ms, int* is_look_due) {
  return tp::capi::call({lookout, is_look_due}, [&] {
    const std::chrono::milliseconds period(period_ms);
    *is_look_due = lookout->lookout.wait(run == nullptr ? nullptr : &run->run, from, period) ? 1 : 0;
    return tp::Result<>();
  });
}

void tidepool_results_lookout_close(tidepool_results_lookout* lookout) { delete lookout; }
