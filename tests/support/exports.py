"""Reads exports as their own tools do."""

from xml.etree import ElementTree

from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkIOXML import (vtkXMLImageDataReader, vtkXMLPolyDataReader, vtkXMLRectilinearGridReader,
                                 vtkXMLUniformGridAMRReader)

READERS = {".vti": vtkXMLImageDataReader, ".vtr": vtkXMLRectilinearGridReader, ".vtp": vtkXMLPolyDataReader,
           ".vthb": vtkXMLUniformGridAMRReader}


def read_series(pvd):
    """The grids of a .pvd file, by time."""
    grids = {}
    for entry in ElementTree.parse(pvd).iter("DataSet"):
        file = pvd.parent / entry.get("file")
        reader = READERS[file.suffix]()
        if file.suffix == ".vthb":
            reader.SetMaximumLevelsToReadByDefault(0)
        reader.SetFileName(str(file))
        reader.Update()
        grids[float(entry.get("timestep"))] = reader.GetOutput()
    return grids


def values_of(grid, name):
    """Indexed by z, y and x, and then by the component if there are several."""
    values = vtk_to_numpy(grid.GetPointData().GetArray(name))
    return values.reshape(grid.GetDimensions()[::-1] + values.shape[1:])
