#include <tidepool/results.h>

#include <cmath>
#include <cstring>

#include "capi/boundary.hpp"
#include "reader/describe.hpp"
#include "reader/figures.hpp"

struct tidepool_results {
  tp::Reader reader;
};
struct tidepool_results_run {
  tp::Run run;
};
struct tidepool_results_step {
  tp::Step step;
};

namespace {

using tp::Code;
using tp::Result;

// Runs `body` at the boundary, unless one of the required pointers is null.
template <class Body>
tidepool_status call(std::initializer_list<const void*> required, Body&& body) {
  return tp::capi::guarded([&]() -> Result<> {
    if (std::ranges::find(required, nullptr) != required.end()) return tp::capi::null_argument("an argument");
    return body();
  });
}

template <class Body>
tidepool_status call_on_field(const tidepool_results_step* step, const char* field,
                              std::initializer_list<const void*> required, Body&& body) {
  if (step == nullptr || field == nullptr) return call({nullptr}, [] { return Result<>(); });
  return call(required, [&] {
    return step->step.field(field).and_then([&](const tp::FieldResult* result) { return body(*result); });
  });
}

template <class T>
T* hand_out(std::span<const T> items) {
  auto* copy = static_cast<T*>(::operator new(items.size_bytes()));
  std::ranges::copy(items, copy);
  return copy;
}

char* hand_out(const tp::Json& json) {
  const std::string text = tp::json_text(json);
  return hand_out<char>({text.c_str(), text.size() + 1});
}

// The pointers, then the characters that they point to.
const char** hand_out(const std::vector<std::string>& texts) {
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

std::optional<std::string> optional_text(const char* text) {
  return text == nullptr ? std::nullopt : std::optional<std::string>(text);
}

tp::Selection selection_of(const tp::FieldSpec& field, const uint64_t* start, const uint64_t* count,
                           const uint64_t* stride) {
  tp::Selection cells{{}, {1, 1, 1}};
  for (size_t given = 0; given < field.dimensions; ++given) {
    const size_t axis = given + 3 - field.dimensions;
    if (start != nullptr) cells.start[axis] = start[given];
    if (stride != nullptr) cells.stride[axis] = stride[given];
    cells.count[axis] = count != nullptr ? count[given] : UINT64_MAX;
  }
  // Asking which of endlessly many cells lie in the field gives the counts that reach its end.
  if (count == nullptr && tp::Selection{cells.start, {}, cells.stride}.fits(field.shape)) {
    cells.count = cells.positions_in({{}, field.shape}).extent;
  }
  return cells;
}

}  // namespace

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
      *names = hand_out(found);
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
      *runs = hand_out(ids);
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
      *runs = hand_out(ids);
      *steps = held.release();
      *count = numbers.size();
    });
  });
}

tidepool_status tidepool_results_dataset_json(const tidepool_results* results, const char* simulation,
                                              const char* run, int timeline, char** json) {
  return call({results, simulation, json}, [&] {
    return results->reader.series(simulation, optional_text(run), timeline != 0)
        .and_then([](const std::vector<tp::TimelinePart>& parts) { return tp::make_dataset(parts, {}); })
        .map([&](const tp::Dataset& dataset) { *json = hand_out(tp::describe(dataset)); });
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

tidepool_status tidepool_results_run_json(const tidepool_results_run* run, char** json) {
  return call({run, json}, [&] {
    *json = hand_out(tp::describe(run->run.info()));
    return Result<>();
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

tidepool_status tidepool_results_run_ended(const tidepool_results_run* run, int* ended) {
  return call({run, ended},
              [&] { return run->run.closed().map([&](bool closed) { *ended = closed ? 1 : 0; }); });
}

tidepool_status tidepool_results_run_wait(const tidepool_results_run* run, int64_t from, uint32_t timeout_ms,
                                          int64_t* step) {
  return call({run, step}, [&] {
    return run->run.wait(from, std::chrono::milliseconds(timeout_ms)).map([&](int64_t found) {
      *step = found;
    });
  });
}

tidepool_status tidepool_results_step_open(const tidepool_results_run* run, int64_t step,
                                           tidepool_results_step** opened) {
  return call({run, opened}, [&] {
    return run->run.step(step).map(
        [&](const tp::Step& found) { *opened = new tidepool_results_step{found}; });
  });
}

void tidepool_results_step_close(tidepool_results_step* step) { delete step; }

tidepool_status tidepool_results_step_json(const tidepool_results_step* step, char** json) {
  return call({step, json}, [&] {
    *json = hand_out(tp::describe(step->step));
    return Result<>();
  });
}

tidepool_status tidepool_results_step_field(const tidepool_results_step* step, const char* field,
                                            tidepool_results_field* info) {
  return call_on_field(step, field, {info}, [&](const tp::FieldResult& result) {
    const tp::FieldSpec& spec = step->step.spec(result);
    const tp::Stats& stats = result.stats;
    const auto figure = [&](double value) { return stats.count > 0 ? value : std::nan(""); };
    *info = {spec.dimensions,    {1, 1, 1},          static_cast<tidepool_dtype>(spec.dtype),
             stats.count,        figure(stats.min),  figure(stats.max),
             figure(stats.mean), tp::variance(stats)};
    std::ranges::copy(tp::own_axes(spec, spec.shape), info->shape);
    return Result<>();
  });
}

tidepool_status tidepool_results_step_read(const tidepool_results_step* step, const char* field,
                                           const uint64_t* start, const uint64_t* count,
                                           const uint64_t* stride, void* values, size_t size_bytes,
                                           unsigned threads) {
  return call_on_field(step, field, {}, [&](const tp::FieldResult& result) -> Result<> {
    if (values == nullptr && size_bytes > 0) return tp::capi::null_argument("values");
    return step->step.read(result, selection_of(step->step.spec(result), start, count, stride),
                           {static_cast<std::byte*>(values), size_bytes}, threads);
  });
}

tidepool_status tidepool_results_step_quantile(const tidepool_results_step* step, const char* field,
                                               double probability, double* value) {
  return call_on_field(step, field, {value}, [&](const tp::FieldResult& result) -> Result<> {
    if (!(probability >= 0 && probability <= 1)) {
      return tp::fail(Code::kInvalid, "a quantile's probability must be from 0 to 1, but is {}", probability);
    }
    *value = tp::quantile(result.stats, probability);
    return {};
  });
}

tidepool_status tidepool_results_step_attachment(const tidepool_results_step* step, const char* field,
                                                 const char* name, char** bytes, size_t* size) {
  return call_on_field(step, field, {name, bytes, size}, [&](const tp::FieldResult& result) {
    return step->step.attachment(result, name).map([&](const tp::Buffer& contents) {
      *bytes = hand_out<char>(contents.text());
      *size = contents.size();
    });
  });
}
