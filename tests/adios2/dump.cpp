// Prints all that a program can read from a file, with the engine of adios2.xml.
// Usage: dump FILE [column-major]
#include <adios2.h>

#include <iomanip>
#include <iostream>

namespace {

template <class T>
void print(const char* what, const std::vector<T>& values) {
  std::ostringstream text;
  text << std::setprecision(21);
  for (const T& value : values) {
    if constexpr (sizeof(T) == 1) {
      text << ' ' << +value;
    } else {
      text << ' ' << value;
    }
    if (text.tellp() < 1000) continue;
    text << " hash "
         << std::hash<std::string_view>()(
                {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)});
    break;
  }
  std::cout << "  " << what << ':' << text.str() << '\n';
}

template <class T>
void print_selected(const char* what, adios2::Engine file, adios2::Variable<T> variable) {
  std::vector<T> values;
  file.Get(variable, values);
  file.PerformGets();
  print(what, values);
}

// All but the first cell along each axis.
adios2::Box<adios2::Dims> inner_box(adios2::Dims count) {
  adios2::Dims start;
  for (size_t& length : count) length -= start.emplace_back(length > 1 ? 1 : 0);
  return {start, count};
}

template <class T>
void print_global(adios2::Engine file, adios2::Variable<T> variable) {
  const auto box = inner_box(variable.Shape());
  std::vector<T> values;
  file.Get(variable, values, adios2::Selection::BoundingBox(box.first, box.second), adios2::Mode::Sync);
  print("inner", values);
  if (variable.Shape().size() != 3 || values.size() > 100) return;
  adios2::Dims memory = box.second;
  for (size_t& length : memory) length += 2;
  values.assign(memory[0] * memory[1] * memory[2], T());
  variable.SetSelection(box);
  variable.SetMemorySelection({{0, 1, 2}, memory});
  file.Get(variable, values.data(), adios2::Mode::Sync);
  variable.SetMemorySelection();
  print("ghosted", values);
}

template <class T>
void print_variable(adios2::Engine file, adios2::Variable<T> variable) {
  if (!variable) return;
  std::cout << variable.Name() << ": " << variable.Type() << ' ' << adios2::ToString(variable.ShapeID())
            << '\n';
  print("shape", variable.Shape());
  const bool is_local = variable.ShapeID() == adios2::ShapeID::LocalArray;
  if (!is_local) print_selected("all", file, variable);
  if (variable.ShapeID() == adios2::ShapeID::GlobalValue) return;
  if (std::is_arithmetic_v<T> && !std::is_same_v<T, char>)
    print<T>("extremes", {variable.Min(), variable.Max()});
  if (!is_local) print_global(file, variable);
  for (const auto& block : file.BlocksInfo(variable, file.CurrentStep())) {
    print("start", block.Start);
    print("count", block.Count);
    variable.SetBlockSelection(block.BlockID);
    print_selected("block", file, variable);
    if (!is_local) continue;
    const auto box = inner_box(block.Count);
    std::vector<T> values;
    file.Get(variable, values, adios2::Selection::BoundingBox(box.first, box.second).WithBlock(block.BlockID),
             adios2::Mode::Sync);
    print("inner", values);
  }
}

template <class T>
void print_attribute(adios2::Attribute<T> attribute) {
  if (!attribute) return;
  std::cout << attribute.Name() << ": " << attribute.Type() << '\n';
  print(attribute.IsValue() ? "value" : "array", attribute.Data());
}

}  // namespace

int main(int count, char** arguments) {
  adios2::ADIOS adios("adios2.xml");
  adios2::IO io = adios.DeclareIO(
      "output", count > 2 ? adios2::ArrayOrdering::ColumnMajor : adios2::ArrayOrdering::RowMajor);
  adios2::Engine file = io.Open(arguments[1], adios2::Mode::Read);
  while (file.BeginStep() == adios2::StepStatus::OK) {
    std::cout << "step " << file.CurrentStep() << '\n';
#define PRINT_VARIABLE(T) print_variable(file, io.InquireVariable<T>(entry.first));
#define PRINT_ATTRIBUTE(T) print_attribute(io.InquireAttribute<T>(entry.first));
    for (const auto& entry : io.AvailableVariables()) {
      ADIOS2_FOREACH_STDTYPE_1ARG(PRINT_VARIABLE)
    }
    for (const auto& entry : io.AvailableAttributes()) {
      ADIOS2_FOREACH_STDTYPE_1ARG(PRINT_ATTRIBUTE)
    }
    file.EndStep();
  }
  file.Close();
}
