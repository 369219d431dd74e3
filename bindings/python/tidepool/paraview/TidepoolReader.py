"""A ParaView plug-in that opens a store in place. docs/paraview.md says how to load and use it."""

import importlib.util
import sys
import weakref
from pathlib import Path
from typing import Any

# ParaView has its own Python. It gets this file's package, and not the others that may lie beside that.
if "tidepool" not in sys.modules:
    _spec = importlib.util.spec_from_file_location(
        "tidepool", Path(__file__).resolve().parents[1] / "__init__.py")
    assert _spec and _spec.loader
    sys.modules["tidepool"] = importlib.util.module_from_spec(_spec)
    _spec.loader.exec_module(sys.modules["tidepool"])

# flake8: noqa: E402
from paraview import print_error
from paraview.util.vtkAlgorithm import VTKPythonAlgorithmBase, smdomain, smhint, smproperty, smproxy
from vtkmodules.vtkCommonCore import vtkDataArraySelection
from vtkmodules.vtkCommonDataModel import vtkDataObject, vtkDataObjectTypes
from vtkmodules.vtkCommonExecutionModel import vtkStreamingDemandDrivenPipeline as Pipeline

import tidepool
from tidepool._vtk.arrays import add_notes
from tidepool._vtk.catalog import Catalog, Dataset, Form, run_declared_in
from tidepool._vtk.grids import Grid
from tidepool._vtk.levels import fill_levels
from tidepool._vtk.points import fill_points

paraview_plugin_version = tidepool.__version__

# VTK fixes an image's extent before it knows the time, so a grid that changes goes inside a multiblock.
_TYPES = {Form.POINTS: "vtkPolyData", Form.CHANGING_GRID: "vtkMultiBlockDataSet",
          Form.LEVELS: "vtkOverlappingAMR", Form.UNEVEN_LEVELS: "vtkNonOverlappingAMR"}
_ERRORS = (tidepool.Error, KeyError, ValueError)


@smproxy.reader(name="TidepoolReader", label="Tidepool Reader", file_description="Tidepool results",
                filename_patterns="pool.toml declaration", support_reload=False)
@smhint.xml('<ReloadFiles property="Refresh"/><ShowInMenu/>')
class TidepoolReader(VTKPythonAlgorithmBase):
    def __init__(self) -> None:
        super().__init__(nInputPorts=0, nOutputPorts=1, outputType="vtkDataObject")
        self._choice = {"location": "", "simulation": "", "run": ""}
        self._dataset_name = ""
        self._catalog: Catalog | None = None
        self._is_stale = False
        self._dataset: Dataset | None = None
        self._grid: Grid | None = None  # If it is the same in all steps.
        self._error: Exception | None = None  # It waits for RequestData, by when all properties are set.
        self._has_listed = False
        self._fields = vtkDataArraySelection()
        reader = weakref.ref(self)
        self._fields.AddObserver("ModifiedEvent", lambda *_: (alive := reader()) and alive.Modified())

    def _choose(self, key: str, value: str | None) -> None:
        if self._choice[key] != (value or ""):
            self._choice[key] = value or ""
            self._catalog = None
            self.Modified()

    @smproperty.stringvector(name="FileName", default_values="", panel_visibility="default")
    @smdomain.filelist()
    @smhint.xml("<AcceptAnyFile/>")
    def SetFileName(self, location: str | None) -> None:
        self._choose("location", location)

    @smproperty.stringvector(name="Simulation", default_values="")
    def SetSimulation(self, name: str | None) -> None:
        self._choose("simulation", name)

    @smproperty.stringvector(name="Run", default_values="")
    def SetRun(self, run: str | None) -> None:
        self._choose("run", run)

    @smproperty.stringvector(name="Dataset", default_values="")
    def SetDataset(self, name: str | None) -> None:
        self._dataset_name = name or ""
        self.Modified()

    @smproperty.dataarrayselection(name="Fields")
    def GetFields(self) -> Any:
        return self._fields

    @smproperty.doublevector(name="TimestepValues", information_only="1", si_class="vtkSITimeStepsProperty")
    def GetTimestepValues(self) -> list[float]:
        return self._catalog.times if self._catalog else []

    @smproperty.xml('<Property name="Refresh" command="Refresh" panel_widget="command_button"/>')
    def Refresh(self) -> None:
        self._is_stale = True
        self.Modified()

    def _open(self) -> Catalog:
        location, simulation, run = self._choice.values()
        if Path(location).name == "declaration" and Path(location).is_file():
            location, declared_simulation, declared_run = run_declared_in(Path(location).absolute().parent)
            simulation, run = simulation or declared_simulation, run or declared_run
        return Catalog(location, simulation, run)

    def _look(self) -> None:
        self._dataset = self._grid = self._error = None
        if not self._choice["location"]:
            return
        if not self._catalog:
            self._catalog = self._open()
        elif self._is_stale:
            self._catalog.refresh()
        self._is_stale = False
        # A script may name its fields before any are listed.
        wants_others = self._has_listed or self._fields.GetNumberOfArrays() == 0
        for field in (field for dataset in self._catalog.datasets for field in dataset.fields):
            self._fields.AddArray(field.name, wants_others)
            self._has_listed = True
        dataset = self._catalog.dataset(self._dataset_name)
        self._grid = Grid(dataset.fields[0]) if dataset and dataset.form == Form.GRID else None
        self._dataset = dataset

    def RequestDataObject(self, request: Any, inputs: Any, outputs: Any) -> int:
        info = outputs.GetInformationObject(0)
        try:
            self._look()
        except _ERRORS as error:
            self._error = error
        form = self._dataset.form if self._dataset else Form.POINTS
        kind = self._grid.vtk_type if self._grid else _TYPES[form]
        output = info.Get(vtkDataObject.DATA_OBJECT())
        if output is None or output.GetClassName() != kind:
            info.Set(vtkDataObject.DATA_OBJECT(), vtkDataObjectTypes.NewDataObject(kind))
        return 1

    def RequestInformation(self, request: Any, inputs: Any, outputs: Any) -> int:
        info = outputs.GetInformationObject(0)
        for key in (Pipeline.TIME_STEPS(), Pipeline.TIME_RANGE(), Pipeline.WHOLE_EXTENT(),
                    self.CAN_PRODUCE_SUB_EXTENT(), self.CAN_HANDLE_PIECE_REQUEST()):
            info.Remove(key)
        if times := self.GetTimestepValues():
            info.Set(Pipeline.TIME_STEPS(), times, len(times))
            info.Set(Pipeline.TIME_RANGE(), [times[0], times[-1]], 2)
        if self._grid:
            info.Set(Pipeline.WHOLE_EXTENT(), self._grid.extent, 6)
            info.Set(vtkDataObject.ORIGIN(), self._grid.origin, 3)
            info.Set(vtkDataObject.SPACING(), self._grid.spacing, 3)
        info.Set(self.CAN_PRODUCE_SUB_EXTENT() if self._grid else self.CAN_HANDLE_PIECE_REQUEST(), 1)
        return 1

    def RequestData(self, request: Any, inputs: Any, outputs: Any) -> int:
        info = outputs.GetInformationObject(0)
        output = info.Get(vtkDataObject.DATA_OBJECT())
        output.Initialize()  # VTK leaves an image its scalars of the step before.
        try:
            self._fill(output, info)
        except _ERRORS as error:
            print_error(f"Tidepool: {error}")
            output.Initialize()
        return 1

    def _fill(self, output: Any, info: Any) -> None:
        if self._error:
            raise self._error
        if not self._catalog or not self._dataset:
            return
        form = self._dataset.form
        has_time = info.Has(Pipeline.UPDATE_TIME_STEP())
        time = info.Get(Pipeline.UPDATE_TIME_STEP()) if has_time else self._catalog.times[0]
        piece, pieces = info.Get(Pipeline.UPDATE_PIECE_NUMBER()), info.Get(Pipeline.UPDATE_NUMBER_OF_PIECES())
        step = self._catalog.step_at(time)
        present = [step[known.name] for known in self._dataset.fields
                   if known.name in step and step[known.name].kind == known.kind
                   and (self._dataset.has_levels or step[known.name].level_number == known.level_number)]
        shown = [field for field in present if self._fields.ArrayIsEnabled(field.name)]
        if form == Form.POINTS:
            if present:
                fill_points(output, present, shown, piece, pieces)
        elif self._grid:
            self._grid.fill(output, shown, info.Get(Pipeline.UPDATE_EXTENT()))
        elif shown and self._dataset.has_levels:
            fill_levels(output, shown, self._catalog.coarsest_grid(self._dataset, step), piece, pieces)
        elif shown:
            _fill_blocks(output, self._catalog, step, shown, piece)
        add_notes(output, step, shown)
        output.GetInformation().Set(vtkDataObject.DATA_TIME_STEP(), time)


def _fill_blocks(output: Any, catalog: Catalog, step: tidepool.Step, fields: list[tidepool.FieldArray],
                 piece: int) -> None:
    """A block for each grid that the fields have in this step. The first piece has them all."""
    grids: dict[Any, list[tidepool.FieldArray]] = {}
    for field in fields:
        grids.setdefault(catalog.grid_key(step, field.name), []).append(field)
    output.SetNumberOfBlocks(len(grids))
    for index, alike in enumerate(grids.values() if piece == 0 else []):
        grid = Grid(alike[0])
        output.SetBlock(index, vtkDataObjectTypes.NewDataObject(grid.vtk_type))
        grid.fill(output.GetBlock(index), alike, grid.extent)
