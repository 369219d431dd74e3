tidepool_test(place tp_uplink)
