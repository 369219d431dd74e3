# ParaView opens a store in place

## The problem

To look at a run, users had to export it: an uncompressed copy of every step, made again for each new one. Three steps of 67 MB took 2.6 s, where showing one in place takes 0.02 to 0.18.

## Options

| Option | Verdict |
|---|---|
| A C++ plug-in, which could share the export's code | It must be built for each build of ParaView. Not built |
| A Python plug-in that exports the step to a temporary folder | No second layout, but it writes each step to disk, and cannot read a part. Not built |
| A Python plug-in over the Python reader | Chosen. The package uses ctypes, so it loads in ParaView's own Python. The layout rules exist twice, so the tests compare every point and value with the export |

One reader shows one grid or table. A collection of all would be handier, but only a plain image lets VTK ask for a part of the extent.

## What went wrong

- VTK keeps an image's active scalars when it prepares the output for new data. A field that was switched off stayed, with old values. The reader now empties the output itself.
- A script's constructor sets `FileName` and runs the pipeline before it sets anything else, so correct scripts printed errors. Errors now wait until data is asked for.
- A step with 2,049 patches and two fields took 1.8 to 2.6 s, and the guess was the 4,098 reads. They took 0.3 s. Half the time went to handing VTK arrays that share NumPy's memory,
  which it seems to track in a list that it goes through for each. Copying those under 1 MiB gave 0.83 to 1.1 s, and once 1.7.
- conda-forge's ParaView 5.11.0 imports `inspect.getargspec`, which its Python 3.11 lacks. Putting that back from the plug-in failed, since ParaView needs it before it loads the plug-in.
  Version 6 could not be installed, and Debian's conflicts with the VTK that other tests use.
- The same build failed to parse many of our exported `.vti` files with its expat 2.8.5. [Padding their headers](bugs/vtk-with-newer-expat.md) avoids that.
