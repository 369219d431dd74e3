"""Prints the range of each field on a slice, at each time. Usage: pvpython ranges.py STORE NAME"""

import sys

from paraview import simple

reader = simple.TidepoolReader(FileName=sys.argv[1], Simulation=sys.argv[2])
reader.UpdatePipeline()
plane = simple.Slice(reader)
for time in reader.GetProperty("TimestepValues")[:]:
    plane.UpdatePipeline(time)
    print(time, {array.Name: array.GetRange() for array in plane.PointData})
