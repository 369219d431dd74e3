"""With this folder in PYTHONPATH, ParaView 5.11.0 can load Python plug-ins under Python 3.11."""

import inspect

vars(inspect).setdefault("getargspec", inspect.getfullargspec)
