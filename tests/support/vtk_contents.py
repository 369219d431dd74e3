"""What a VTK object holds, in a form that passes between this Python and ParaView's."""

from vtkmodules.util.numpy_support import vtk_to_numpy


def arrays_in(data):
    arrays = map(data.GetAbstractArray, range(data.GetNumberOfArrays()))
    return {array.GetName(): vtk_to_numpy(array) if array.IsNumeric() else array.GetValue(0)
            for array in arrays}


def contents(output):
    """Where its points lie, and its values with their types."""
    if output.IsA("vtkOverlappingAMR"):
        return {(level, patch.GetBounds()): contents(patch) for level in range(output.GetNumberOfLevels())
                for patch in (output.GetDataSet(level, n) for n in range(output.GetNumberOfDataSets(level)))}
    if output.IsA("vtkMultiBlockDataSet"):
        return contents(output.GetBlock(0))
    arrays = [{name: (values.dtype.name, values.tolist()) for name, values in arrays_in(data).items()}
              for data in (output.GetPointData(), output.GetCellData())]
    points = [output.GetPoint(n) for n in range(output.GetNumberOfPoints())]
    return output.GetClassName(), output.GetNumberOfCells(), points, arrays
