// Reads its own file, and then appends to it through the same IO.
#include <adios2.h>

int main() {
  adios2::ADIOS adios("adios2.xml");
  adios2::IO io = adios.DeclareIO("output");
  for (const int cycle : {1, 2}) {
    adios2::Engine output = io.Open("restarts.bp", adios2::Mode::Append);
    io.DefineAttribute("cycle", cycle, "", "/", /*allowModification=*/true);
    output.Close();
    adios2::Engine input = io.Open("restarts.bp", adios2::Mode::Read);
    while (input.BeginStep() == adios2::StepStatus::OK) input.EndStep();
    input.Close();
  }
}
