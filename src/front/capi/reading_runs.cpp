// The calls of <tidepool/results.h> on a store and its runs.
#include <future>
#include <thread>

#include "front/capi/reading.hpp"
#include "results/reader/summary_table.hpp"

using tp::Result;
using tp::capi::call;
using tp::capi::hand_out;
using tp::capi::hand_out_texts;

namespace {

// Run::wait(), left behind on a thread of its own if the store keeps it past its time.
Result<int64_t> wait_on_time(const tidepool_results_run& handle, int64_t from,
                             std::chrono::milliseconds timeout) {
  constexpr std::chrono::seconds kGrace{2};  // For the last look, or the only one.
  const auto look = [=] { return handle.run.wait(from, timeout, handle.at_deleted); };
  std::packaged_task<Result<int64_t>()> wait(look);
  std::future<Result<int64_t>> found = wait.get_future();
  std::thread thread;
  try {
    thread = std::thread(std::move(wait));
  } catch (const std::system_error&) {  // The process is at its limit of threads.
    return look();
  }
  if (found.wait_for(timeout + kGrace) == std::future_status::timeout) {
    thread.detach();
    return tp::fail(tp::Code::kTimeout, "the store did not answer in time");
  }
  thread.join();
  return found.get();
}

std::optional<std::string> optional_text(const char* text) {
  return text == nullptr ? std::nullopt : std::optional<std::string>(text);
}

}  // namespace

const char** tp::capi::hand_out_texts(const std::vector<std::string>& texts) {
  size_t size = texts.size() * sizeof(char*);
  for (const std::string& text : texts) size += text.size() + 1;
  auto* pointers = static_cast<const char**>(::operator new(size));
  auto* next = reinterpret_cast<char*>(pointers + texts.size());
  for (size_t i = 0; i < texts.size(); ++i) {
    pointers[i] = next;
    next = std::copy_n(texts[i].c_str(), texts[i].size() + 1, next);
  }
  return pointers;
}

void tidepool_results_free(void* memory) { ::operator delete(memory); }

tidepool_status tidepool_results_open(const char* location, tidepool_results** results) {
  return call({location, results}, [&] {
    return tp::Reader::open(location).map(
        [&](const tp::Reader& reader) { *results = new tidepool_results{reader}; });
  });
}

void tidepool_results_close(tidepool_results* results) { delete results; }

const char* tidepool_results_location(const tidepool_results* results) {
  return results == nullptr ? "" : results->reader.location().c_str();
}

tidepool_status tidepool_results_simulations(const tidepool_results* results, const char*** names,
                                             size_t* count) {
  return call({results, names, count}, [&] {
    return results->reader.simulations().map([&](const std::vector<std::string>& found) {
      *names = hand_out_texts(found);
      *count = found.size();
    });
  });
}

tidepool_status tidepool_results_runs(const tidepool_results* results, const char* simulation,
                                      const char*** runs, size_t* count) {
  return call({results, simulation, runs, count}, [&] {
    return results->reader.runs(simulation).map([&](const std::vector<tp::Run>& found) {
      std::vector<std::string> ids(found.size());
      std::ranges::transform(found, ids.begin(), [](const tp::Run& run) { return run.id().run; });
      *runs = hand_out_texts(ids);
      *count = ids.size();
    });
  });
}

tidepool_status tidepool_results_timeline(const tidepool_results* results, const char* simulation,
                                          const char*** runs, int64_t** steps, size_t* count) {
  return call({results, simulation, runs, steps, count}, [&] {
    return results->reader.timeline(simulation).map([&](const std::vector<tp::TimelinePart>& parts) {
      std::vector<std::string> ids;
      std::vector<int64_t> numbers;
      for (const tp::TimelinePart& part : parts) {
        ids.insert(ids.end(), part.steps.size(), part.run.id().run);
        numbers.insert(numbers.end(), part.steps.begin(), part.steps.end());
      }
      std::unique_ptr<int64_t, void (*)(void*)> held(hand_out<int64_t>(numbers), tidepool_results_free);
      *runs = hand_out_texts(ids);
      *steps = held.release();
      *count = numbers.size();
    });
  });
}

tidepool_status tidepool_results_timeline_source(const tidepool_results* results, const char* simulation,
                                                 int64_t step, tidepool_results_run** opened) {
  return call({results, simulation, opened}, [&] {
    return results->reader.history(simulation)
        .and_then(tp::tenures_in)
        .and_then([&](const std::vector<tp::Tenure>& tenures) { return tp::source_of(tenures, step); })
        .map([&](const tp::Run& found) { *opened = new tidepool_results_run{found}; });
  });
}

tidepool_status tidepool_results_dataset_json(const tidepool_results* results, const char* simulation,
                                              const char* run, int timeline, char** json) {
  return call({results, simulation, json}, [&] {
    const tp::SeriesChoice choice{simulation, optional_text(run), timeline != 0};
    return tp::with_series(results->reader, choice, [&](const tp::Series& series) {
      return tp::make_dataset(series.parts, {}).and_then([&](const tp::Dataset& dataset) {
        return tp::check_decoded_alike(dataset).map([&] {
          tp::Json described = tp::describe(dataset);
          described["left_out"] = series.left_out;
          *json = hand_out(described);
        });
      });
    });
  });
}

tidepool_status tidepool_results_summaries_dataset_json(const tidepool_results* results,
                                                        const char* simulation, const char* run, int timeline,
                                                        char** json) {
  return call({results, simulation, json}, [&] {
    return tp::dataset_of_summaries(results->reader, {simulation, optional_text(run), timeline != 0}, {})
        .map([&](const tp::Dataset& dataset) {
          tp::Json described = tp::describe(dataset);
          described["left_out"] = tp::Json::array();
          *json = hand_out(described);
        });
  });
}

tidepool_status tidepool_results_run_open(const tidepool_results* results, const char* simulation,
                                          const char* run, tidepool_results_run** opened) {
  return call({results, simulation, opened}, [&] {
    return results->reader.run(simulation, optional_text(run)).map([&](const tp::Run& found) {
      *opened = new tidepool_results_run{found};
    });
  });
}

void tidepool_results_run_close(tidepool_results_run* run) { delete run; }

const char* tidepool_results_run_name(const tidepool_results_run* run) {
  return run == nullptr ? "" : run->run.id().run.c_str();
}

tidepool_status tidepool_results_run_json(const tidepool_results_run* run, char** json) {
  return call({run, json}, [&] {
    *json = hand_out(tp::describe(run->run.info()));
    return Result<>();
  });
}

tidepool_status tidepool_results_run_summaries_json(const tidepool_results_run* run, const char* field,
                                                    char** json) {
  return call({run, field, json}, [&] {
    return tp::describe_summaries(run->run, field).map([&](const tp::Json& described) {
      *json = hand_out(described);
    });
  });
}

tidepool_status tidepool_results_run_steps(const tidepool_results_run* run, int64_t** steps, size_t* count) {
  return call({run, steps, count}, [&] {
    return run->run.steps().map([&](const std::vector<int64_t>& numbers) {
      *steps = hand_out<int64_t>(numbers);
      *count = numbers.size();
    });
  });
}

tidepool_status tidepool_results_run_last_published(const tidepool_results_run* run, int64_t* step) {
  return call({run, step}, [&] {
    return run->run.last_published().and_then([&](const std::optional<int64_t>& last) -> Result<> {
      if (!last) return tp::fail(tp::Code::kNotFound, "{} has published no step", to_string(run->run.id()));
      *step = *last;
      return {};
    });
  });
}

tidepool_status tidepool_results_run_ended(const tidepool_results_run* run, int* ended) {
  return call({run, ended},
              [&] { return run->run.closed().map([&](bool closed) { *ended = closed ? 1 : 0; }); });
}

tidepool_status tidepool_results_run_state(const tidepool_results_run* run, tidepool_results_state* state) {
  return call({run, state}, [&] {
    return run->run.state().map(
        [&](tp::RunState found) { *state = static_cast<tidepool_results_state>(found); });
  });
}

tidepool_status tidepool_results_run_wait(const tidepool_results_run* run, int64_t from, uint32_t timeout_ms,
                                          int64_t* step) {
  return call({run, step}, [&] {
    return wait_on_time(*run, from, std::chrono::milliseconds(timeout_ms)).map([&](int64_t found) {
      *step = found;
    });
  });
}

tidepool_status tidepool_results_run_skip_deleted(const tidepool_results_run* run,
                                                  tidepool_results_run** opened) {
  return call({run, opened}, [&] {
    *opened = new tidepool_results_run{run->run, tp::AtDeleted::kPass};
    return Result<>();
  });
}

tidepool_status tidepool_results_run_first_missed(const tidepool_results_run* run, int64_t from, int* has_any,
                                                  int64_t* step) {
  return call({run, has_any, step}, [&] {
    return run->run.first_missed(from).map([&](std::optional<int64_t> missed) {
      *has_any = missed ? 1 : 0;
      *step = missed.value_or(0);
    });
  });
}

tidepool_status tidepool_results_run_poll(const tidepool_results_run* run, int64_t from, uint32_t period_ms,
                                          int64_t* step) {
  return call({run, step}, [&] {
    return run->run.wait(from, std::chrono::milliseconds(period_ms), run->at_deleted).map([&](int64_t found) {
      *step = found;
    });
  });
}
