// Writes every kind of variable and attribute to all.bp, with the engine of adios2.xml.
// With an argument, it tries what the engine must refuse, and prints each error.
#include <adios2.h>

#include <cmath>
#include <iostream>
#include <numeric>

namespace {

using adios2::Mode;

template <class T>
std::vector<T> ramp(size_t cells, size_t first) {
  std::vector<T> values(cells);
  for (size_t i = 0; i < cells; ++i) values[i] = static_cast<T>((first + i) % 101);
  return values;
}

template <class T>
void put_kinds(adios2::IO io, adios2::Engine file, size_t step) {
  const std::string type = adios2::GetType<T>();
  const std::vector<T> values = ramp<T>(400, step + 1);
  if (!std::is_same_v<T, char>) {  // BP5 turns these into int8_t.
    file.Put(io.DefineVariable<T>(type + "/value"), values[3]);
    file.Put(io.DefineVariable<T>(type + "/each", {adios2::LocalValueDim}), values[4]);
  }
  auto global = io.DefineVariable<T>(type + "/global", {4, 3, 2 + step});
  auto local = io.DefineVariable<T>(type + "/local", {}, {}, {1, 1});
  auto joined = io.DefineVariable<T>(type + "/joined", {adios2::JoinedDim, 3}, {}, {1, 3});
  for (const size_t block : {0, 1}) {
    global.SetSelection({{2 * block, 0, 0}, {2, 3, 2 + step}});
    if (block == 1) global.SetMemorySelection({{1, 2, 3}, {4, 6, 9}});
    local.SetSelection({{}, {3 + block, 4 + step}});
    joined.SetSelection({{}, {2 + block, 3}});
    for (const auto& variable : {global, local, joined}) file.Put(variable, &values[block]);
  }
  io.DefineAttribute<T>(type + "/now", values[0], "", "/", true);
  if (step > 0) return;
  io.DefineAttribute<T>(type + "/one", values.data(), 1);
  io.DefineAttribute<T>(type + "/three", values.data(), 3);
}

void put_oddities(adios2::IO io, adios2::Engine file, size_t step) {
  file.Put(io.DefineVariable<std::string>("text"), "step " + std::to_string(step));
  file.Put(io.DefineVariable<std::string>("no text"), std::string());
  file.Put(io.DefineVariable<int>("adios2"), 7);
  file.Put(io.DefineVariable<uint64_t>(std::string(200, 'v')), UINT64_MAX - step);
  if (step == 1) file.Put(io.DefineVariable<double>("once"), 0.5);
  const std::vector<float> values = ramp<float>(32, step);
  file.Put(io.DefineVariable<float>("five", adios2::Dims(5, 2), adios2::Dims(5, 0), adios2::Dims(5, 2)),
           values.data(), Mode::Sync);

  io.DefineAttribute<std::string>("units", "m");
  io.DefineAttribute<std::string>("scale_factor", "");
  io.DefineAttribute<uint64_t>("__hidden", UINT64_MAX);
  io.DefineAttribute<long double>(std::string(200, 'a'), 1.0L / 3);
  io.DefineAttribute<double>("limit", step == 1 ? INFINITY : 2, "", "/", true);
  const std::vector<std::string> labels{"x", "", "z"};
  if (step == 1) io.DefineAttribute<std::string>("labels", labels.data(), labels.size(), "five");
}

// A large deferred array is read at PerformPuts, and a small one at once. Blocks keep their order.
void put_deferred(adios2::IO io, adios2::Engine file, size_t step) {
  std::vector<double> large(1 << 19);
  large.back() = 1e9;  // BP5 takes the extremes at the Put.
  std::vector<double> small(4, 1);
  auto variable = io.DefineVariable<double>("deferred", {}, {}, {large.size()});
  file.Put(variable, large.data());
  variable.SetSelection({{}, {small.size()}});
  file.Put(variable, small.data());
  std::iota(large.begin() + 1, large.end() - 1, step);
  small[0] = 2;
  file.PerformPuts();
  large[0] = -1;
}

void try_refused(adios2::IO io, adios2::Engine file) {
  const auto print_error = [](const auto& call) {
    try {
      call();
      std::cout << "taken\n";
    } catch (const std::exception& error) {
      const std::string text = error.what();
      std::cout << text.substr(0, text.find('\n')) << '\n';
    }
  };
  const std::vector<float> values(64);
  auto ghosted = io.DefineVariable<float>("ghosted", {4}, {0}, {4});
  print_error([&] { file.Put(ghosted); });
  ghosted.SetMemorySelection({{3}, {6}});
  print_error([&] { file.Put(ghosted, values.data()); });
  print_error([&] { file.Put(io.DefineVariable<long double>("wide"), 1.0L); });
  print_error([&] { file.Put(io.DefineVariable<float>("six", {}, {}, adios2::Dims(6, 2)), values.data()); });
  print_error([&] {
    file.Put(io.DefineVariable<float>("across", {2, adios2::JoinedDim}, {}, {2, 3}), values.data());
  });
  print_error(
      [&] { file.Put(io.DefineVariable<std::string>("hosts", {adios2::LocalValueDim}), std::string("a")); });
  print_error([&] { file.Flush(); });
  print_error([&] { file.BeginStep(); });
  file.Put(io.DefineVariable<int>("kept"), 1);
}

}  // namespace

int main(int count, char** /*arguments*/) {
  adios2::ADIOS adios("adios2.xml");
  adios2::IO io = adios.DeclareIO("output");
  adios2::Engine file = io.Open("all.bp", Mode::Write);
  if (count > 1) try_refused(io, file);
  for (size_t step = 0; count == 1 && step < 3; ++step) {
    file.BeginStep();
    [&]<class... T>(T...) { (put_kinds<T>(io, file, step), ...); }(
        char(), int8_t(), uint8_t(), int16_t(), uint16_t(), int32_t(), uint32_t(), int64_t(), uint64_t(),
        float(), double(), std::complex<float>(), std::complex<double>());
    put_oddities(io, file, step);
    put_deferred(io, file, step);
    file.EndStep();
    io.RemoveAllVariables();
  }
  file.Close();
}
