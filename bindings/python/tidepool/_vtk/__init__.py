"""Published steps as VTK objects, for the ParaView reader. They are laid out as in `tidepool export`."""
