tidepool_module(migrate tp_upgrade tp_disk tp_admin)
