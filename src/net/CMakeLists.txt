tidepool_module(net tp_env PkgConfig::sodium)
