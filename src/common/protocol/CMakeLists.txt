tidepool_module(protocol tp_async tp_format PkgConfig::sodium)
