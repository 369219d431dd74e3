tidepool_test(writer tp_writer)
